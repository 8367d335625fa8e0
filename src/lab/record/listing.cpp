#include "lab/record/listing.h"

#include <absl/strings/str_split.h>

#include <array>
#include <nlohmann/json.hpp>

#include "lab/record/archive.h"
#include "lab/record/codec.h"

namespace sidelink::lab::record {
namespace {

using Json = nlohmann::ordered_json;

// By tag.
constexpr std::array kRecordNames{"source_started",
                                  "captured",
                                  "watching",
                                  "shown",
                                  "blanked",
                                  "moved",
                                  "car_fault",
                                  "ledger_answer",
                                  "held_entry",
                                  "direct_frame",
                                  "direct_message",
                                  "direct_totals",
                                  "cellular",
                                  "size_asked",
                                  "leg_delays",
                                  "scored",
                                  "closed_day",
                                  "ledger_video",
                                  "beacon",
                                  "claimed",
                                  "crowd",
                                  "narrowed",
                                  "refused",
                                  "ledger_legs",
                                  "held_video",
                                  "said_thin",
                                  "places",
                                  "counts_lost",
                                  "kept_entry",
                                  "skipped",
                                  "air",
                                  "scene",
                                  "picked",
                                  "said_barred"};

template <typename Kind, size_t N>
const char* pick(Kind kind, const std::array<const char*, N>& names) {
  return raw(kind) < N ? names[raw(kind)] : "unknown";
}

struct Describer {
  template <WireScalar T>
  static Json of(T value) {
    return value;
  }

  static Json of(double value) { return value; }
  static Json of(const std::string& text) { return text; }
  static Json of(Duration span) { return to_seconds(span); }
  static Json of(Instant at) { return at == kNever ? Json() : of(at.time_since_epoch()); }
  static Json of(CarTrouble trouble) { return name_of(trouble); }
  static Json of(Narrowing cause) { return describe(cause); }
  static Json of(Standing standing) {
    return pick(standing, std::array{"idle", "waiting", "sending", "yielding"});
  }
  static Json of(DirectKind kind) {
    return pick(kind, std::array{"offer", "request", "resend", "notice", "feedback"});
  }
  static Json of(Refusal reason) {
    return pick(reason, std::array{"late", "cost", "floor", "no_path", "crowded"});
  }
  static Json of(Bar bar) {
    return pick(bar, std::array{"none", "stopped", "own_limit", "total_spent", "total_unknown"});
  }
  static Json of(Direction direction) { return pick(direction, std::array{"up", "down"}); }
  static Json of(CellularFate fate) { return pick(fate, std::array{"delivered", "lost", "unbilled"}); }
  static Json of(CellularKind kind) {
    return pick(kind, std::array{"unreadable", "handshake", "heartbeat", "feedback", "notice", "upload",
                                 "release", "repair", "other"});
  }

  // Many readers of JSON would round a number of 64 bits.
  static Json of(StreamId stream) { return fmt::format("{:016x}", raw(stream)); }
  static Json of(WriterId writer) { return fmt::format("{:016x}", raw(writer)); }

  template <typename T>
  static Json of(const std::optional<T>& value) {
    return value ? of(*value) : Json();
  }

  template <typename T>
  static Json of(const std::vector<T>& values) {
    Json list = Json::array();
    for (const T& value : values) list.push_back(of(value));
    return list;
  }

  template <HasFields T>
  static Json of(const T& value, Json object = Json::object()) {
    static const std::vector<std::string> names = absl::StrSplit(T::kFieldNames, ", ");
    auto name = names.begin();
    std::apply([&](const auto&... field) { ((object[*name++] = of(field)), ...); }, value.fields());
    return object;
  }
};

}  // namespace

const char* name_of(SiteTrouble trouble) {
  return pick(trouble, std::array{"blackout", "cell_outage", "kill", "pause", "cut", "slow_disk", "full_disk",
                                  "stall", "lag", "drop_repairs", "flood"});
}

const char* name_of(CarTrouble trouble) {
  return pick(trouble,
              std::array{"kill_car", "pause_car", "stall", "clock_step", "stall_uplink", "slow_leg"});
}

Result<> list_convoy(const std::filesystem::path& folder, uint32_t convoy, std::ostream& out) {
  auto records =
      Archive::open(folder).and_then([&](const Archive& archive) { return archive.read_convoy(convoy); });
  if (!records) return fail(records.error());
  std::multimap<Instant, std::string> lines;
  records->for_each_list([&]<typename Kind>(const std::vector<Kind>& list) {
    const char* name = std::get<ConvoyRecords::tag_of<Kind>()>(kRecordNames);
    for (const Kind& record : list)
      lines.emplace(record.at, Describer::of(record, {{"record", name}}).dump());
  });
  if (lines.empty()) return fail("{}: there are no records of convoy {}", folder.string(), convoy);
  for (const auto& [at, line] : lines) out << line << '\n';
  return {};
}

}  // namespace sidelink::lab::record
