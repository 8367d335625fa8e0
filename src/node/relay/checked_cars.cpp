// The file is a row of blocks: `length:u32 nonce:u64`, and then that many bytes of records under AES-GCM. A
// record is a credential, and a secret for each of the relay's keys.
#include "node/relay/checked_cars.h"

#include <fcntl.h>
#include <unistd.h>

#include <bit>
#include <fstream>

#include "base/file.h"

namespace sidelink::node {
namespace {

constexpr const char* kName = "checked-cars";
constexpr size_t kHeadBytes = sizeof(uint32_t) + sizeof(uint64_t);
constexpr size_t kCarsPerBlock = 1024;
// Calls, which take five minutes, so that a disk that is nearly full is not filled again and again.
constexpr int kRestsAfterFailure = 600;
constexpr size_t kBlockBytesMax = kCarsPerBlock * (wire::kCredentialBytes + 2 * sizeof(wire::Digest));

std::vector<wire::PublicKey> keys_of(const wire::Identity& relay) {
  const auto [current, previous] = relay.exchange_public_keys();
  return previous ? std::vector{current, *previous} : std::vector{current};
}

wire::Key file_key(const wire::Identity& relay, const wire::Trust& trust) {
  Bytes purpose;
  ByteWriter out(purpose);
  out.put_bytes(bytes_of("sidelink checked cars 1"));
  for (const wire::PublicKey& key : keys_of(relay)) out.put_bytes(key);
  for (const wire::FleetKey& each : trust.keys()) {
    out.put(each.number);
    out.put_bytes(each.key);
  }
  wire::Key key;
  std::copy_n(wire::hmac(relay.exchange_secret, purpose).begin(), key.size(), key.begin());
  return key;
}

// Nothing at the file's end, and then `whole` says whether that came between two blocks.
std::optional<Bytes> read_block(std::istream& file, wire::Sealer& sealer, bool& whole) {
  Bytes block(kHeadBytes);
  const auto read_from = [&](size_t first) {
    return !file.read(reinterpret_cast<char*>(&block[first]),
                      std::ssize(block) - static_cast<ptrdiff_t>(first))
                .fail();
  };
  whole = file.peek() == EOF;
  if (whole || !read_from(0)) return {};
  ByteReader head(block);
  const auto length = head.get<uint32_t>();
  const auto nonce = head.get<uint64_t>();
  if (length > kBlockBytesMax) return {};
  block.resize(kHeadBytes + length + wire::kTagBytes);
  Bytes records(length);
  if (!read_from(kHeadBytes) || !sealer.open(block, kHeadBytes, nonce, records.data())) return {};
  return records;
}

}  // namespace

CheckedCars::CheckedCars(const std::filesystem::path& data, std::shared_ptr<relay::Commons> commons)
    : path_(data / kName), commons_(std::move(commons)) {
  commons_->newly_checked.use([](auto& cars) { cars.emplace(); });
}

size_t CheckedCars::load(const wire::Identity& identity, const wire::Trust& trust, WallTime now) {
  const wire::Key key = file_key(identity, trust);
  const std::vector<wire::PublicKey> relay_keys = keys_of(identity);
  wire::Sealer sealer(key);
  std::ifstream file(path_, std::ios::binary);
  size_t valid = 0;
  bool whole = false;
  while (const std::optional<Bytes> records = read_block(file, sealer, whole)) {
    for (ByteReader in(*records); in.remaining() > 0; ++records_) {
      relay::KnownCar car{.credential = wire::get_credential(in), .from_disk = true};
      for (const wire::PublicKey& relay_key : relay_keys)
        car.secrets.push_back(
            {std::bit_cast<wire::PairSecret>(in.get_array<sizeof(wire::Digest)>()), relay_key});
      if (!trust.still_valid(car.credential, now)) continue;
      const CarId id{car.credential.id};
      commons_->known_cars.change(id, [&](auto& part) {
        const auto [known, is_new] = part.try_emplace(id, car);
        if (!is_new && known->second.from_disk) known->second = car;
        valid += is_new ? 1 : 0;
      });
    }
  }
  if (whole && records_ > 0) key_ = key;
  return valid;
}

Result<> CheckedCars::save(const wire::Identity& identity, const wire::Trust& trust) {
  std::vector<CarId> cars = commons_->newly_checked.use([](auto& each) { return std::exchange(*each, {}); });
  const wire::Key key = file_key(identity, trust);
  const bool anew = key_ != key || records_ + cars.size() > 2 * commons_->known_cars.size() + kCarsPerBlock;
  if (std::exchange(rests_, std::max(rests_ - 1, 0)) > 0) return {};
  if (anew) cars = commons_->known_cars.cars();
  if (cars.empty()) return {};
  key_ = key;
  Result<> written = write(cars, keys_of(identity), anew);
  if (written) return {};
  key_.reset();
  rests_ = kRestsAfterFailure;
  return written;
}

Result<> CheckedCars::write(std::span<const CarId> cars, const std::vector<wire::PublicKey>& relay_keys,
                            bool anew) {
  const Descriptor file(
      open(path_.c_str(), O_WRONLY | O_CLOEXEC | (anew ? O_CREAT | O_TRUNC : O_APPEND), 0600));
  if (!file) return fail("{}: {}", path_.string(), last_error());
  if (anew) records_ = 0;
  wire::Sealer sealer(key_.value());
  for (size_t first = 0; first < cars.size(); first += kCarsPerBlock) {
    Bytes records;
    ByteWriter out(records);
    for (const CarId id : cars.subspan(first, std::min(kCarsPerBlock, cars.size() - first))) {
      const std::optional<relay::KnownCar> car = commons_->known_cars.find(id);
      if (!car || !std::ranges::equal(car->secrets, relay_keys, {}, &relay::KnownCar::Secret::relay_key))
        continue;
      wire::put_credential(out, car->credential);
      for (const relay::KnownCar::Secret& secret : car->secrets)
        out.put_bytes(std::bit_cast<wire::Digest>(secret.shared));
      ++records_;
    }
    const uint64_t nonce = SystemEntropy().next();
    Bytes block;
    ByteWriter head(block);
    head.put(static_cast<uint32_t>(records.size()));
    head.put(nonce);
    head.put_bytes(records);
    sealer.seal(block, 0, kHeadBytes, nonce);
    if (!write_all(file.get(), {reinterpret_cast<const char*>(block.data()), block.size()})) {
      Result<> failed = fail("{}: {}", path_.string(), last_error());
      unlink(path_.c_str());  // a full disk's room is the ledger's
      return failed;
    }
  }
  return {};
}

}  // namespace sidelink::node
