#include "fleet/depot.h"

#include <set>

namespace sidelink::fleet {
namespace {

enum class Verb : uint8_t {
  kStamps,
  kStampsInUse,
  kIsSaved,
  kSiteSlips,
  kRecords,
  kOffer,
  kChunks,
  kTakeRecords,
  kRecordsDigest,
  kRead,  // a part's head, or one chunk of it
  kLayoutInUse
};
enum class Progress : uint8_t { kTaken, kBusy, kLacking };  // the last has some chunks' indexes after it

// A giver that has been silent for so long loses its turn. With turns, no chunk is sent twice.
constexpr Duration kTurnLasts = 2s;
constexpr size_t kNamedAtOnceMax = 64;
constexpr size_t kRequestBytesMax = 2 * kChunkBytesMax;
constexpr const char* kMalformed = "the message is damaged, or from a later release";

Result<std::string> send(const DepotCall& call, const Bytes& request) {
  return call({request.begin(), request.end()});
}

Result<EditionIds> edition_ids_in(const std::string& reply) {
  ByteReader in(bytes_of(reply));
  EditionIds edition_ids;
  for (EditionId& edition_id : edition_ids) edition_id = {in.get<uint32_t>(), in.get<uint64_t>()};
  if (!in.ok()) return fail("{}", kMalformed);
  return edition_ids;
}

std::string digest_of(const std::vector<Bytes>& records) {
  wire::Digest digest{};
  for (const Bytes& record : records) digest = wire::sha256(digest, record);
  return {digest.begin(), digest.end()};
}

std::vector<Bytes> without(std::vector<Bytes> records, const std::vector<Bytes>& others) {
  const std::set<Bytes> known(others.begin(), others.end());
  std::erase_if(records, [&](const Bytes& record) { return known.contains(record); });
  return records;
}

Result<> send_records(std::span<const Bytes> left, const DepotCall& call) {
  while (!left.empty()) {
    Bytes request{raw(Verb::kTakeRecords)};
    for (ByteWriter out(request); !left.empty() && request.size() < kChunkBytesMax; left = left.subspan(1)) {
      out.put_varint(left[0].size());
      out.put_bytes(left[0]);
    }
    if (const Result<std::string> reply = send(call, request); !reply) return fail(reply.error());
  }
  return {};
}

// Those of our records that a relay which has `theirs` lacks, and will believe.
std::vector<Bytes> news_for(const std::vector<Bytes>& theirs, const wire::Trust& own) {
  wire::Trust judge = keys_known_from(theirs, own.root());
  std::vector<Bytes> news;
  for (const Bytes& record : without(own.records(), theirs)) {
    if (judge.apply_revocations(record, wire::Trust::Bearer::kAnyone)) news.push_back(record);
  }
  return news;
}

}  // namespace

void take_from_peer(wire::Trust& trust, const std::vector<Bytes>& theirs) {
  for (const Bytes& record : theirs) trust.apply_revocations(record, wire::Trust::Bearer::kAnyone);
  if (trust.keys().size() < 2 || !without(trust.key_records(), theirs).empty()) return;
  for (const Bytes& record : theirs) trust.apply_revocations(record, wire::Trust::Bearer::kPeer);
}

Editions Depot::held() const {
  std::unique_lock lock(mutex_);
  Editions held = held_;
  lock.unlock();
  auto& settings = held[raw(Part::kSettings)];
  if (const auto signer = settings ? signer_of(settings->head) : std::nullopt;
      signer && calls_.trust().revoked(signer->role, signer->id, signer->serial))
    settings.reset();
  return held;
}

Result<std::string> Depot::answer(uint64_t giver, std::string_view request, Instant now) {
  const auto text = [](const Bytes& bytes) { return std::string(bytes.begin(), bytes.end()); };
  ByteReader in(bytes_of(request));
  const auto verb = in.get<Verb>();
  if (verb == Verb::kOffer) return on_offer(giver, in, now).map(text);
  if (verb == Verb::kChunks) return on_chunks(giver, in, now).map(text);
  if (verb == Verb::kTakeRecords) return on_records(in).map(text);
  if (verb == Verb::kRead) return on_read(in).map(text);
  if (!in.finished() || verb > Verb::kLayoutInUse) return fail("{}", kMalformed);
  if (verb == Verb::kRecordsDigest) return digest_of(calls_.trust().records());
  if (verb == Verb::kIsSaved)
    return calls_.saved().map([&](bool is) { return text({static_cast<uint8_t>(is)}); });
  Bytes reply;
  ByteWriter out(reply);
  if (verb == Verb::kLayoutInUse) {
    if (!calls_.layout_in_use) return fail("{}", kMalformed);
    const Layout layout = calls_.layout_in_use();
    out.put(layout.version);
    out.put(layout.digest);
    out.put(layout.signature);
    return text(reply);
  }
  if (verb == Verb::kSiteSlips) {
    const auto sites = held()[raw(Part::kSites)];
    for (const Chunk& chunk : sites ? sites->chunks : std::vector<Chunk>()) out.put_bytes(*chunk);
    return text(reply);
  }
  if (verb != Verb::kRecords) {
    EditionIds edition_ids = edition_ids_of(held());
    if (verb == Verb::kStampsInUse) edition_ids[raw(Part::kCity)] = calls_.city_in_use();
    for (const auto& [version, digest] : edition_ids) {
      out.put(version);
      out.put(digest);
    }
    return text(reply);
  }
  for (const Bytes& record : calls_.trust().records()) {
    out.put_varint(record.size());
    out.put_bytes(record);
  }
  return text(reply);
}

Result<Bytes> Depot::on_read(ByteReader& in) const {
  const auto part = in.get<uint8_t>();
  const bool wants_chunk = in.remaining() > 0;
  const uint64_t chunk = wants_chunk ? in.get_varint() : 0;
  if (!in.finished() || part >= kParts.size()) return fail("{}", kMalformed);
  const auto edition = held()[part];
  if (!edition || (wants_chunk && chunk >= edition->chunks.size())) return fail("it has no such edition");
  if (wants_chunk) return *edition->chunks[chunk];
  Bytes reply;
  ByteWriter out(reply);
  put_head(out, edition->head);
  return reply;
}

Result<Bytes> Depot::on_records(ByteReader& in) const {
  std::vector<Bytes> given;
  while (in.remaining() > 0) {
    const ByteView record = in.get_bytes(in.get_varint());
    if (!in.ok()) return fail("{}", kMalformed);
    given.emplace_back(record.begin(), record.end());
  }
  wire::Trust trust = calls_.trust();
  bool all_good = true;
  for (const Bytes& record : without(std::move(given), trust.records()))  // another giver may have been first
    all_good &= trust.apply_revocations(record, wire::Trust::Bearer::kAnyone);
  return calls_.take_records(trust).and_then([&]() -> Result<Bytes> {
    if (!all_good) return fail("a record is not signed by the fleet's newest key, as this relay knows it");
    return {};
  });
}

Result<> Depot::merge_records(SiteId peer, const DepotCall& call) {
  const auto ask_digest = [&] { return send(call, {raw(Verb::kRecordsDigest)}); };
  const Result<std::string> their_digest = ask_digest();
  if (!their_digest) return fail(their_digest.error());
  wire::Trust trust = calls_.trust();
  const std::vector<Bytes> own = trust.records();
  const std::string own_digest = digest_of(own);
  if (const std::scoped_lock lock(mutex_);
      own_digest == *their_digest || in_vain_[peer] == own_digest + *their_digest)
    return {};
  const Result<std::vector<Bytes>> theirs = records_at(call);
  if (!theirs) return fail(theirs.error());
  take_from_peer(trust, *theirs);
  if (trust.record_count() > own.size()) {
    if (Result<> taken = calls_.take_records(trust); !taken) return taken;
  }
  if (const std::vector<Bytes> news = news_for(*theirs, trust); !news.empty()) {
    const Result<std::string> after = send_records(news, call).and_then(ask_digest);
    if (!after) return fail(after.error());
    if (*after != *their_digest) return {};
  }
  const std::scoped_lock lock(mutex_);
  in_vain_[peer] = own_digest + *their_digest;
  return {};
}

// A giver's city may be an older folder's, and all its other parts with it. So those wait for that city.
bool Depot::must_wait(uint64_t giver, const Head& head) {
  const std::scoped_lock lock(mutex_);
  if (head.part == Part::kCity) cities_offered_[giver] = head.id;
  const uint32_t version = edition_ids_of(held_)[raw(Part::kCity)].version;
  std::erase_if(cities_offered_, [&](const auto& each) {
    return each.second.version <= version || each.second == city_excused_;
  });
  return head.part != Part::kCity && cities_offered_.contains(giver);
}

void Depot::note_refusal(const Edition& of_city) {
  if (const Result<wire::City> city = city_in(of_city); city && calls_.layout_in_use) {
    const Layout own = calls_.layout_in_use();
    if (city->version > own.version && !CityHistory(city->history).may_have_had(own)) return;
  }
  const std::scoped_lock lock(mutex_);
  city_excused_ = of_city.head.id;
}

Result<Bytes> Depot::on_offer(uint64_t giver, ByteReader& in, Instant now) {
  Head head = get_head(in);
  if (!in.finished()) return fail("{}", kMalformed);
  if (const Result<> good = check_head(head, calls_.trust()); !good) return fail(good.error());
  if (must_wait(giver, head)) return Bytes{raw(Progress::kBusy)};
  Arrival& arrival = arrivals_[raw(head.part)];
  const std::unique_lock lock(arrival.mutex, std::try_to_lock);
  if (!lock) return Bytes{raw(Progress::kBusy)};
  const auto own = held()[raw(head.part)];  // which changes only under that lock
  if (own && own->head.id == head.id) return Bytes{raw(Progress::kTaken)};
  if (own && head.id.version <= own->head.id.version)
    return fail("version {} is not newer than the one in use, {}", head.id.version, own->head.id.version);
  if (own && head.part == Part::kSettings && head.expiry_max == WallTime{} &&
      own->head.expiry_max != WallTime{})
    return fail(
        "cars would pass over settings that 0.6.0 has signed; run a later release's `sidelink apply`");
  if (giver != arrival.giver && now - arrival.heard < kTurnLasts &&
      head.id.version <= arrival.head.id.version)
    return Bytes{raw(Progress::kBusy)};
  for (size_t i = 0; own && i < own->chunks.size(); ++i) arrival.chunks[own->head.hashes[i]] = own->chunks[i];
  std::map<wire::Digest, Chunk> wanted;
  for (const wire::Digest& hash : head.hashes) wanted[hash] = arrival.chunks[hash];
  arrival.chunks = std::move(wanted);
  arrival.head = std::move(head);
  arrival.giver = giver;
  arrival.heard = now;
  return go_on(arrival);
}

Result<Bytes> Depot::on_chunks(uint64_t giver, ByteReader& in, Instant now) {
  const auto part = in.get<uint8_t>();
  const auto digest = in.get<uint64_t>();
  if (!in.ok() || part >= kParts.size()) return fail("{}", kMalformed);
  Arrival& arrival = arrivals_[part];
  const std::scoped_lock lock(arrival.mutex);
  if (giver != arrival.giver || arrival.heard == kLongAgo || digest != arrival.head.id.digest)
    return Bytes{raw(Progress::kBusy)};
  while (in.remaining() > 0) {
    const ByteView chunk = in.get_bytes(in.get_varint());
    const auto place = arrival.chunks.find(wire::sha256(chunk));
    if (!in.ok() || place == arrival.chunks.end()) return fail("a part of it is not as it was signed");
    if (!std::exchange(place->second, std::make_shared<const Bytes>(chunk.begin(), chunk.end())))
      arrival.heard = now;
  }
  return go_on(arrival);
}

Result<Bytes> Depot::go_on(Arrival& arrival) {
  const Head& head = arrival.head;
  Bytes reply{raw(Progress::kLacking)};
  std::vector<Chunk> chunks;
  for (size_t i = 0, named = 0; i < head.hashes.size() && named < kNamedAtOnceMax; ++i) {
    if (chunks.emplace_back(arrival.chunks.at(head.hashes[i]))) continue;
    ByteWriter(reply).put_varint(i);
    ++named;
  }
  if (reply.size() > 1) return reply;
  arrival.heard = kLongAgo;
  const auto whole = std::make_shared<const Edition>(Edition{head, std::move(chunks)});
  const Result<> taken = calls_.take(whole);
  if (!taken && head.part == Part::kCity) note_refusal(*whole);
  return taken.map([&] {
    {
      const std::scoped_lock lock(mutex_);
      held_[raw(head.part)] = whole;
    }
    calls_.on_change();
    return Bytes{raw(Progress::kTaken)};
  });
}

bool asks_only_for_records(std::string_view request) {
  const auto verb = ByteReader(bytes_of(request)).get<Verb>();
  return verb == Verb::kStampsInUse || verb == Verb::kRecords;
}

bool asks_only_for_settings(std::string_view request) {
  ByteReader in(bytes_of(request));
  return in.get<Verb>() == Verb::kRead && in.get<Part>() == Part::kSettings;
}

bool ends_a_delivery(std::string_view request) {
  return ByteReader(bytes_of(request)).get<Verb>() == Verb::kIsSaved;
}

Result<EditionIds> edition_ids_at(const DepotCall& call) {
  return send(call, {raw(Verb::kStamps)}).and_then(edition_ids_in);
}

Result<EditionIds> edition_ids_in_use_at(const DepotCall& call) {
  return send(call, {raw(Verb::kStampsInUse)}).and_then(edition_ids_in);
}

Result<Layout> layout_in_use_at(const DepotCall& call) {
  return send(call, {raw(Verb::kLayoutInUse)}).map([](const std::string& reply) {
    ByteReader in(bytes_of(reply));
    return Layout{in.get<uint32_t>(), in.get<uint64_t>(), in.get<uint64_t>()};
  });
}

Result<Edition> edition_at(const DepotCall& call, Part part, const wire::FleetKey& root) {
  const Result<std::string> reply = send(call, {raw(Verb::kRead), raw(part)});
  if (!reply) return fail(reply.error());
  ByteReader in(bytes_of(*reply));
  Edition edition{get_head(in)};
  if (!in.finished() || edition.head.part != part) return fail("{}", kMalformed);
  if (const Result<> good = check_head(edition.head, wire::Trust(root)); !good) return fail(good.error());
  for (const wire::Digest& hash : edition.head.hashes) {
    Bytes request{raw(Verb::kRead), raw(part)};
    ByteWriter(request).put_varint(edition.chunks.size());
    const Result<std::string> chunk = send(call, request);
    if (!chunk) return fail(chunk.error());
    if (wire::sha256(bytes_of(*chunk)) != hash) return fail("it changed while it was read");
    edition.chunks.push_back(std::make_shared<const Bytes>(chunk->begin(), chunk->end()));
  }
  return edition;
}

Result<bool> is_saved_at(const DepotCall& call) {
  return send(call, {raw(Verb::kIsSaved)}).map([](const std::string& reply) { return reply == "\1"; });
}

Result<wire::Slips> site_slips_at(const DepotCall& call) {
  return send(call, {raw(Verb::kSiteSlips)}).map([](const std::string& reply) {
    wire::Slips slips;
    add_slips({.chunks = {std::make_shared<const Bytes>(reply.begin(), reply.end())}}, slips);
    return slips;
  });
}

Result<std::vector<Bytes>> records_at(const DepotCall& call) {
  return send(call, {raw(Verb::kRecords)}).map([](const std::string& reply) {
    std::vector<Bytes> records;
    for (ByteReader in(bytes_of(reply)); in.ok() && in.remaining() > 0;) {
      const ByteView record = in.get_bytes(in.get_varint());
      records.emplace_back(record.begin(), record.end());
    }
    return records;
  });
}

Result<bool> hand_over(const Edition& edition, const DepotCall& call, const std::function<bool()>& wanted) {
  Bytes request{raw(Verb::kOffer)};
  ByteWriter out(request);
  put_head(out, edition.head);
  for (size_t round = 0; round <= edition.chunks.size() && wanted(); ++round) {
    const Result<std::string> reply = send(call, request);
    if (!reply) return fail(reply.error());
    ByteReader in(bytes_of(*reply));
    const auto progress = in.get<Progress>();
    if (!in.ok()) return fail("{}", kMalformed);
    if (progress != Progress::kLacking) return progress == Progress::kTaken;
    request = {raw(Verb::kChunks), raw(edition.head.part)};
    out.put(edition.head.id.digest);
    while (in.remaining() > 0) {
      const uint64_t index = in.get_varint();
      if (!in.ok() || index >= edition.chunks.size()) return fail("{}", kMalformed);
      const Bytes& chunk = *edition.chunks[index];
      if (request.size() + chunk.size() > kRequestBytesMax) break;
      out.put_varint(chunk.size());
      out.put_bytes(chunk);
    }
  }
  return false;
}

Result<> hand_over_revocations(const wire::Trust& trust, const DepotCall& call, const EarlierKeys& earlier) {
  return records_at(call).and_then([&](const std::vector<Bytes>& theirs) {
    return send_records(without(revocations_for(theirs, trust, earlier), theirs), call);
  });
}

}  // namespace sidelink::fleet
