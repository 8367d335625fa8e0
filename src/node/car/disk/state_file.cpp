// The file is a hash of the rest, a format version, the entries, the revocations and the fleet's root key.
// That is written like a record, all of which are longer, so release 0.5.0 still reads the file.
#include "node/car/disk/state_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include "base/file.h"
#include "base/hash.h"
#include "base/random.h"
#include "node/io/ask_disk.h"

namespace sidelink::node {
namespace {

constexpr const char* kName = "state";
constexpr std::string_view kUnreadMark = ".unread-";
constexpr std::string_view kDamagedMark = ".damaged";

constexpr uint8_t kFormat = 4;
constexpr uint8_t kFormatWithTallies = 3;
constexpr uint8_t kFormatWithFourCounts = 2;
constexpr uint8_t kFormatWithoutVideo = 1;

std::string encode(const CarState& state, const wire::PublicKey& fleet) {
  Bytes body;
  ByteWriter out(body);
  out.put(kFormat);
  out.put_varint(state.entries.size());
  for (const auto& [key, up, down, video] : state.entries) {
    out.put(key.car);
    out.put(key.stream);
    out.put(key.site);
    out.put(key.side);
    out.put(key.writer);
    out.put_varint(up);
    out.put_varint(down);
    put_video(out, video);
  }
  for (const Bytes& record : state.revocations) {
    out.put_varint(record.size());
    out.put_bytes(record);
  }
  out.put_varint(fleet.size());
  out.put_bytes(fleet);
  Bytes hash;
  ByteWriter(hash).put(content_hash(body));
  return std::string(hash.begin(), hash.end()).append(body.begin(), body.end());
}

CarState decode(ByteReader& in, uint8_t format) {
  CarState state;
  for (uint64_t count = in.get_varint(); count > 0 && in.ok(); --count) {
    state.entries.push_back(
        {{in.get<CarId>(), in.get<StreamId>(), in.get<SiteId>(),
          format == kFormatWithoutVideo ? Side::kCar : in.get<Side>(), in.get<WriterId>()},
         in.get_varint(),
         in.get_varint()});
    if (format > kFormatWithFourCounts) state.entries.back().video = get_video(in);
    for (int i = 0; format == kFormatWithTallies && i < 3; ++i) in.get_varint();
    if (format == kFormatWithFourCounts)
      state.entries.back().video = {in.get_varint(), in.get_varint(), in.get_varint(), in.get_varint()};
  }
  while (in.remaining() > 0) {
    const ByteView record = in.get_bytes(in.get_varint());
    state.revocations.emplace_back(record.begin(), record.end());
  }
  return state;
}

struct Reading {
  enum class Outcome : uint8_t { kWhole, kDamaged, kUnreadable, kOtherFleets } outcome;
  CarState state;
};
using enum Reading::Outcome;

struct Owner {
  CarId car{};
  wire::PublicKey fleet{};
};

// `owner` is the one whose entries it must hold, if that is known.
Result<Reading> read_once(const std::filesystem::path& path, const std::optional<Owner>& owner) {
  const Result<std::string> content = read_file(path);
  if (!content && errno == ENOENT) return Reading{kWhole};
  if (!content) return is_disk_fault(errno) ? Result<Reading>(Reading{kUnreadable}) : fail(content.error());
  const Bytes bytes(content->begin(), content->end());
  ByteReader whole(bytes);
  const auto hash = whole.get<uint64_t>();
  const ByteView body = whole.get_rest();
  if (body.empty() || hash != content_hash(body)) return Reading{kDamaged};

  ByteReader in(body);
  const auto format = in.get<uint8_t>();
  if (format > kFormat)
    return fail("{}: format {} is from a newer release; this one reads up to {}", path.string(), format,
                kFormat);
  CarState state = decode(in, format);
  if (!in.finished()) return Reading{kDamaged};
  if (!state.revocations.empty() && state.revocations.back().size() == sizeof(wire::PublicKey)) {
    if (owner && !std::ranges::equal(state.revocations.back(), owner->fleet)) return Reading{kOtherFleets};
    state.revocations.pop_back();
  }
  for (const LedgerEntry& entry : state.entries)
    if (owner && entry.key.car != owner->car)
      return fail("{}: holds unreported bytes of car {}, and this is car {}", path.string(),
                  raw(entry.key.car), raw(owner->car));
  return Reading{kWhole, std::move(state)};
}

Result<Reading> read_state(const std::filesystem::path& path, const std::optional<Owner>& owner) {
  return read_with_retries(
      [&] { return read_once(path, owner); },
      [](const Result<Reading>& reading) { return !reading || reading->outcome == kWhole; });
}

void set_aside(const std::filesystem::path& path, const std::filesystem::path& place) {
  std::error_code error;
  std::filesystem::rename(path, place, error);
  spdlog::error("{} is damaged, and {}; the relays' own counts cover what they carried", path.string(),
                error ? "cannot be set aside: " + error.message() : "is set aside");
}

}  // namespace

std::vector<Bytes> stored_revocations(const std::filesystem::path& folder) {
  return RecordLog(folder).with(
      read_state(folder / kName, std::nullopt).value_or(Reading{kUnreadable}).state.revocations);
}

Result<StateFile> StateFile::open(const std::filesystem::path& folder, CarId car,
                                  const wire::PublicKey& fleet) {
  std::error_code error = make_lasting_folder(folder);
  if (error && !is_disk_fault(error.value())) return fail("{}: {}", folder.string(), error.message());
  StateFile file;
  file.path_ = folder / kName;
  file.car_ = car;
  file.fleet_ = fleet;
  if (error) return file;
  file.lock_ = Descriptor(::open((folder / "lock").c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file.lock_ && !is_disk_fault(errno)) return fail("{}: {}", folder.string(), last_error());
  if (file.lock_ && flock(file.lock_.get(), LOCK_EX | LOCK_NB) != 0)
    return fail("{}: another car is using it", folder.string());
  remove_drafts(folder);
  // Release 0.4.0 also called a file damaged that it had failed to read.
  for (std::filesystem::directory_iterator each(folder, error), end; each != end; each.increment(error)) {
    const std::string name = each->path().filename();
    if (name.starts_with(fmt::format("state{}", kUnreadMark)) || name == fmt::format("state{}", kDamagedMark))
      file.unread_.push_back(each->path());
  }

  Result<Reading> reading = read_state(file.path_, Owner{car, fleet});
  if (!reading) return fail(reading.error());
  if (reading->outcome == kDamaged) set_aside(file.path_, file.path_.string().append(kDamagedMark));
  if (reading->outcome == kWhole || reading->outcome == kDamaged) file.saved_ = reading->state;
  file.state_ = std::move(reading->state);
  while (const std::optional<CarState> more = file.recover()) {
    std::ranges::copy(more->entries, std::back_inserter(file.state_.entries));
    std::ranges::copy(more->revocations, std::back_inserter(file.state_.revocations));
    file.state_.files_recovered = more->files_recovered;
  }
  file.log_ = RecordLog(folder);
  file.state_.revocations = file.log_.with(file.state_.revocations);
  return file;
}

std::optional<CarState> StateFile::recover() {
  for (auto each = unread_.begin(); each != unread_.end();) {
    Result<Reading> reading = read_state(*each, Owner{car_, fleet_});
    if (!reading || reading->outcome == kUnreadable) {
      ++each;
      continue;
    }
    const std::filesystem::path path = *each;
    each = unread_.erase(each);
    if (reading->outcome == kWhole) {
      spdlog::info("{} can be read, and its {} entries are taken in", path.string(),
                   reading->state.entries.size());
      recovered_.push_back(path);
      reading->state.files_recovered = recovered_.size();
      return std::move(reading->state);
    }
    if (reading->outcome == kDamaged && !path.string().ends_with(kDamagedMark))
      set_aside(path, path_.string().append(kDamagedMark));
  }
  return {};
}

// Moves a file that has not been read out of the way of the saves.
Result<> StateFile::take_over() {
  const std::string place = fmt::format("{}{}{:016x}", path_.string(), kUnreadMark, SystemEntropy().next());
  if (::rename(path_.c_str(), place.c_str()) == 0) {
    spdlog::warn("{} cannot be read or is another fleet's, so it is kept as {} until it can be used",
                 path_.string(), place);
    unread_.emplace_back(place);
  } else if (errno != ENOENT) {
    return fail("{}: cannot read it, or move it aside: {}", path_.string(), last_error());
  }
  saved_.emplace();
  return {};
}

Result<> StateFile::save(CarState state) {
  if (Result<> ours = saved_ ? Result<>() : take_over(); !ours) return ours;
  state.revocations = log_.take_over(std::move(state.revocations));
  if (state == saved_ && (names_fleet_ || state.entries.empty())) return {};
  if (Result<> written = write_file_atomically(path_, encode(state, fleet_)); !written) return written;
  names_fleet_ = true;
  for (size_t place = saved_->files_recovered; place < state.files_recovered; ++place) {
    std::error_code ignored;  // to take it in again does no harm
    std::filesystem::remove(recovered_.at(place), ignored);
  }
  saved_ = std::move(state);
  return {};
}

}  // namespace sidelink::node
