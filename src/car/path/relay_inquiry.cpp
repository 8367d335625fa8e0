#include "car/path/relay_inquiry.h"

namespace sidelink::car {
namespace {

constexpr Duration kSilenceMax = kFailoverMax + 500ms;
constexpr Duration kInquiryGap = 5s;
constexpr Duration kSessionLasts = 1500ms;  // a relay forgets an attach that nothing has followed

}  // namespace

void RelayInquiry::begin(const wire::Welcome& welcome, Instant now) {
  if (!context_.policy().repair || welcome.thin || welcome.thin_and_off) return;
  funds_ = welcome.repairs ? Funds::kLent : Funds::kEarned;
  if (funds_ == Funds::kEarned) link_.enter(stream_);
  due_ = now + kSilenceMax;
}

// The relay has counted both ways of each exchange, so there is no last report.
void RelayInquiry::end(Instant now) {
  Credit nothing;
  if (std::exchange(funds_, Funds::kNone) == Funds::kEarned) link_.leave({{}, nothing}, now);
}

// All receivers together take at most half of the cap, and hold little.
void RelayInquiry::on_video(size_t bytes, Instant arrived) {
  video_at_ = arrived;
  if (funds_ != Funds::kEarned) return;
  if (earned_.available(arrived) < kCreditKept / 2)
    earned_bytes_ += static_cast<uint64_t>(context_.policy().budget_share * static_cast<double>(bytes) /
                                           (2 * kReceiversMax));
  earned_.renew(earned_bytes_, arrived);
}

void RelayInquiry::on_cellular(const RelayLink::Delivery& delivery) {
  if (delivery.place.stream != stream_ || delivery.kind == wire::Kind::kRepair) return;
  const bool own = delivery.place.sender == context_.id();
  due_ = delivery.arrived + (own ? kInquiryGap : kSilenceMax);
  if (!own) return;
  earned_.note_answered(delivery.asked);
  unanswered_ = 0;
  answered_by_ = delivery.place.site;
  answered_at_ = delivery.arrived;
}

void RelayInquiry::tick(Instant now) {
  if (funds_ == Funds::kNone || now - video_at_ > kBlindAfter || !link_.online()) return;
  Credit& credit = funds_ == Funds::kLent ? lent_ : earned_;
  if (now - answered_at_ < kSessionLasts)
    link_.fetch_revocations({{answered_by_, stream_, context_.id()}, credit}, now);
  if (now < due_) return;
  const std::vector<SiteId> sites = link_.candidates(stream_);
  if (sites.empty()) {
    due_ = now + kInquiryGap;
  } else if (link_.attach({{sites[unanswered_ % sites.size()], stream_, context_.id()}, credit}, now)) {
    ++unanswered_;
    due_ = now + kFailoverMax;
  } else {
    due_ = now + kTryGap;
  }
}

}  // namespace sidelink::car
