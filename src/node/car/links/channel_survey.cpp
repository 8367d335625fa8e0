#include "node/car/links/channel_survey.h"

#include <linux/genetlink.h>
#include <linux/nl80211.h>
#include <net/if.h>

#include <filesystem>

#include "node/io/clock.h"
#include "node/io/netlink.h"

namespace sidelink::node {
namespace {

constexpr Duration kReadEvery = 100ms;
constexpr Duration kRetryEvery = 2s;

// Counts that cover no more than this are a recent share by themselves. Some drivers clear theirs at each
// reading, and the difference between two such means nothing.
constexpr uint64_t kRecentMs = 2500;
constexpr uint64_t kSpanMinMs = 40;  // whole milliseconds make too coarse a share of less

using Message = netlink::Message<genlmsghdr>;

template <typename Value>
struct Question {
  Question(uint16_t family, uint16_t flags, uint8_t command, uint16_t type, Value given)
      : header{sizeof(Question), family, flags},
        head{command},
        attribute{RTA_LENGTH(sizeof given), type},
        value(given) {}

  nlmsghdr header;
  genlmsghdr head;
  rtattr attribute;
  Value value;
};

}  // namespace

std::optional<double> SurveyCounts::take(ByteView body) {
  std::map<int, uint64_t> info;
  for (const auto& [attribute, value] :
       netlink::split(Message(body)[NL80211_ATTR_SURVEY_INFO], &rtattr::rta_len))
    info[attribute.rta_type] = netlink::head_of<uint64_t>(value);
  if (!info.contains(NL80211_SURVEY_INFO_IN_USE) || !info.contains(NL80211_SURVEY_INFO_TIME_BUSY)) return {};
  std::optional<uint64_t> active_before = std::exchange(active_ms_, info[NL80211_SURVEY_INFO_TIME]);
  uint64_t busy_before = std::exchange(busy_ms_, info[NL80211_SURVEY_INFO_TIME_BUSY]);
  if (!active_before || (active_ms_ == active_before && busy_ms_ == busy_before)) return {};
  if (*active_ms_ <= kRecentMs) active_before = busy_before = 0;
  // A radio that has never been busy does not count, and a reset starts its counts again.
  if (*active_ms_ < *active_before + kSpanMinMs || busy_ms_ < busy_before || busy_ms_ == 0) return {};
  return std::min(
      static_cast<double>(busy_ms_ - busy_before) / static_cast<double>(*active_ms_ - *active_before), 1.0);
}

ChannelSurvey::ChannelSurvey(std::string interface, std::function<void(double)> take)
    : interface_(std::move(interface)),
      take_(std::move(take)),
      task_(thread_.loop(), [this] { return system_now() + (read() ? kReadEvery : kRetryEvery); }) {
  thread_.start();
}

// All is looked up afresh, since the driver may be loaded late, or again.
bool ChannelSurvey::read() {
  std::error_code ignored;
  if (!std::filesystem::exists("/sys/class/net/" + interface_ + "/phy80211", ignored)) return false;
  const Descriptor socket = netlink::open(NETLINK_GENERIC);
  const Question name(GENL_ID_CTRL, NLM_F_REQUEST, CTRL_CMD_GETFAMILY, CTRL_ATTR_FAMILY_NAME,
                      std::to_array(NL80211_GENL_NAME));
  std::array<uint8_t, 8 << 10> space;
  const auto family =
      netlink::head_of<uint16_t>(Message(netlink::ask(socket, name.header, space))[CTRL_ATTR_FAMILY_ID]);
  const Question survey(family, NLM_F_REQUEST | NLM_F_DUMP, NL80211_CMD_GET_SURVEY, NL80211_ATTR_IFINDEX,
                        uint32_t{if_nametoindex(interface_.c_str())});
  if (family == 0 || send(socket.get(), &survey, sizeof survey, 0) <= 0) return false;
  return netlink::read_table(socket, [this](ByteView body) {
    if (const std::optional<double> share = counts_.take(body)) take_(*share);
  });
}

}  // namespace sidelink::node
