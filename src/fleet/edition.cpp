#include "fleet/edition.h"

#include "base/file.h"
#include "base/hash.h"
#include "wire/city_file.h"
#include "wire/usage.h"

namespace sidelink::fleet {
namespace {

constexpr uint8_t kFormat = 1;
constexpr size_t kSmallChunkBytes = 8 << 10;
constexpr size_t kLargeChunkBytes = 64 << 10;

// Whether a chunk ends after an item depends on that item alone, so an insertion moves no later cut.
class Cutter {
 public:
  Cutter(Part part, size_t bytes_mean) : edition_{{part}}, bytes_mean_(bytes_mean) {}

  void add(ByteView item) {
    if (open_.size() + item.size() > kChunkBytesMax) cut();
    open_.insert(open_.end(), item.begin(), item.end());
    if (content_hash(item) % bytes_mean_ < item.size()) cut();
  }

  Edition finish() {
    cut();
    return std::move(edition_);
  }

 private:
  void cut() {
    if (open_.empty()) return;
    Head& head = edition_.head;
    head.id.digest = mix(head.id.digest ^ content_hash(head.hashes.emplace_back(wire::sha256(open_))));
    edition_.chunks.push_back(std::make_shared<const Bytes>(open_));
    open_.clear();
  }

  Edition edition_;
  size_t bytes_mean_;
  Bytes open_;
};

void put_unsigned(ByteWriter& out, const Head& head) {
  out.put(kFormat);
  out.put(head.part);
  out.put(head.id.version);
  out.put(head.id.digest);
  out.put_bytes(head.root);
  out.put_varint(head.key_records.size());
  for (const Bytes& record : head.key_records) {
    out.put_varint(record.size());
    out.put_bytes(record);
  }
  wire::put_wall_time(out, head.expiry_max);
  out.put_varint(head.hashes.size());
  for (const wire::Digest& hash : head.hashes) out.put_bytes(hash);
}

Bytes signed_part(const Head& head) {
  Bytes message;
  ByteWriter out(message);
  out.put_bytes(bytes_of("sidelink edition\n"));
  put_unsigned(out, head);
  return message;
}

}  // namespace

std::string_view name_of(Part part) {
  return std::array{"city", "settings", "sites", "credentials"}.at(raw(part));
}

void put_head(ByteWriter& out, const Head& head) {
  put_unsigned(out, head);
  out.put_bytes(head.signature);
}

Head get_head(ByteReader& in) {
  if (in.get<uint8_t>() != kFormat) in.reject();
  Head head{
      in.get<Part>(), {in.get<uint32_t>(), in.get<uint64_t>()}, in.get_array<sizeof(wire::PublicKey)>()};
  if (raw(head.part) >= kParts.size()) in.reject();
  for (uint64_t left = in.get_varint(); left > 0 && in.ok(); --left) {
    const ByteView record = in.get_bytes(in.get_varint());
    head.key_records.emplace_back(record.begin(), record.end());
  }
  head.expiry_max = wire::get_wall_time(in);
  for (uint64_t left = in.get_varint(); left > 0 && in.ok(); --left)
    head.hashes.push_back(in.get_array<sizeof(wire::Digest)>());
  head.signature = in.get_array<sizeof(wire::Signature)>();
  return head;
}

std::optional<wire::Credential> signer_of(const Head& head) {
  return head.key_records.empty() ? std::nullopt : wire::signer_in(head.key_records.back());
}

Result<> check_head(const Head& head, wire::Trust trust) {
  if (head.root != trust.root().key) return fail("it is another fleet's");
  for (const Bytes& record : head.key_records) trust.apply_revocations(record, wire::Trust::Bearer::kAnyone);
  const Bytes message = signed_part(head);
  if (const std::optional<wire::Credential> signer = signer_of(head)) {
    if (head.part != Part::kSettings) return fail("an operator's key may sign only settings");
    if (!may_sign_settings(*signer, head.expiry_max, trust) ||
        !wire::verify(*signer, message, head.signature))
      return fail("it is not signed by an operator's key that is in force");
    return {};
  }
  for (const wire::FleetKey& each : trust.keys()) {
    if (trust.is_newest(each.key) && wire::verify(each.key, message, head.signature)) return {};
  }
  return fail("it is not signed by the fleet's newest key");
}

size_t Edition::bytes() const {
  size_t sum = 0;
  for (const Chunk& chunk : chunks) sum += chunk->size();
  return sum;
}

void Edition::sign(uint32_t version, const wire::Fleet& fleet) {
  head.id.version = version;
  head.root = fleet.trust().root().key;
  head.key_records = fleet.trust().key_records();
  head.signature = fleet.keys().sign(signed_part(head));
}

void Edition::sign(uint32_t version, const wire::Identity& signer, const wire::Trust& trust) {
  head.id.version = version;
  head.root = trust.root().key;
  head.key_records = trust.key_records();
  head.key_records.push_back(wire::signer_slip(signer.credential));
  head.signature = signer.sign(signed_part(head));
}

EditionIds edition_ids_of(const Editions& editions) {
  EditionIds edition_ids;
  std::ranges::transform(editions, edition_ids.begin(),
                         [](const auto& each) { return each ? each->head.id : EditionId{}; });
  return edition_ids;
}

Edition edition_of(const wire::City& city, std::string_view text) {
  Cutter cutter(Part::kCity, kSmallChunkBytes);
  while (!text.empty()) {
    const std::string_view line = text.substr(0, std::min(text.find('\n'), kSmallChunkBytes) + 1);
    cutter.add(bytes_of(line));
    text.remove_prefix(line.size());
  }
  Edition edition = cutter.finish();
  edition.head.id.digest = wire::digest_of(city);  // which no comment or line end changes
  return edition;
}

Edition edition_of(Part part, const std::vector<Bytes>& slips) {
  Cutter cutter(part, kSmallChunkBytes);
  for (Bytes slip : slips) {
    slip.insert(slip.begin(), static_cast<uint8_t>(slip.size()));
    cutter.add(slip);
  }
  return cutter.finish();
}

Edition edition_of(const wire::CredentialList& list) {
  Cutter cutter(Part::kCredentials, kLargeChunkBytes);
  WallTime expiry_max{};
  for (Bytes item; const auto& [member, listed] : list.members()) {
    item.clear();
    ByteWriter out(item);
    wire::put_granted(out, listed.credential);
    for (const WallTime time : {listed.first_expiry, listed.old_key_expiry, listed.void_expiry})
      wire::put_wall_time(out, time);
    cutter.add(item);
    expiry_max = std::max(expiry_max, listed.credential.expiry);
  }
  Edition edition = cutter.finish();
  edition.head.expiry_max = expiry_max;
  return edition;
}

Result<wire::City> city_in(const Edition& edition) {
  std::string text;
  for (const Chunk& chunk : edition.chunks) text.append(chunk->begin(), chunk->end());
  Result<wire::City> city = wire::parse_city(text, "the delivered city file");
  if (city && (!wire::is_signed(*city, city->trust) ||
               edition.head.id != EditionId{city->version, wire::digest_of(*city)}))
    return fail("the delivered city file is not as it was signed");
  return city;
}

void add_slips(const Edition& edition, wire::Slips& slips) {
  for (const Chunk& chunk : edition.chunks) {
    for (ByteReader in(*chunk); in.ok() && in.remaining() > 0;) slips.add(in.get_bytes(in.get<uint8_t>()));
  }
}

wire::CredentialList credentials_in(const Edition& edition) {
  wire::CredentialList list;
  for (const Chunk& chunk : edition.chunks) {
    for (ByteReader in(*chunk); in.ok() && in.remaining() > 0;) {
      const wire::Listed listed{wire::get_granted(in), wire::get_wall_time(in), wire::get_wall_time(in),
                                wire::get_wall_time(in)};
      if (in.ok()) list.add(listed);
    }
  }
  return list;
}

Result<> save_edition(const std::filesystem::path& path, const Edition& edition) {
  Bytes front;
  ByteWriter out(front);
  put_head(out, edition.head);
  out.put_varint(edition.chunks.size());
  for (const Chunk& chunk : edition.chunks) out.put_varint(chunk->size());
  out.put(content_hash(front));
  std::string content(front.begin(), front.end());
  content.reserve(front.size() + edition.bytes());
  for (const Chunk& chunk : edition.chunks) content.append(chunk->begin(), chunk->end());
  return write_file_atomically(path, content);
}

Result<std::shared_ptr<const Edition>> load_edition(const std::filesystem::path& path) {
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) return nullptr;
  const Result<std::string> content = read_file(path);
  if (!content) return fail(content.error());
  ByteReader in(bytes_of(*content));
  Edition edition{get_head(in)};
  std::vector<uint64_t> sizes(std::min<uint64_t>(in.get_varint(), edition.head.hashes.size()));
  for (uint64_t& size : sizes) size = in.get_varint();
  const uint64_t of_front = content_hash(bytes_of(*content).first(content->size() - in.remaining()));
  if (in.get<uint64_t>() != of_front) in.reject();
  for (size_t i = 0; i < sizes.size() && in.ok(); ++i) {
    const ByteView chunk = in.get_bytes(sizes[i]);
    if (wire::sha256(chunk) != edition.head.hashes[i]) in.reject();
    edition.chunks.push_back(std::make_shared<const Bytes>(chunk.begin(), chunk.end()));
  }
  if (!in.finished()) return fail("{}: is damaged, or from a later release", path.string());
  return std::make_shared<const Edition>(std::move(edition));
}

}  // namespace sidelink::fleet
