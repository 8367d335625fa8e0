#include "car/path/relay_inquiry.h"

#include "car/path/upkeep.h"

namespace sidelink::car {
namespace {

constexpr Duration kSilenceMax = kFailoverMax + 500ms;
constexpr Duration kRepeatAfter = 900ms;
constexpr Duration kSessionLasts = 1500ms;  // a relay forgets an attach that nothing has followed

// A stream without repairs reports once its car holds more entries than two relays' questions make. A thin
// one spends only on questions, so its entries wait for a better stream, unless the car never has one.
constexpr size_t kBacklogMax = 6;
constexpr size_t kThinBacklogMax = 512;

constexpr size_t kCountsInAttachMax = 6;

// A question with a usual list of concerns, and a reply with a record.
int64_t question_bytes(const Prices& prices) {
  return static_cast<int64_t>(2 * message_bytes(prices) + wire::kRevocationOptionBytesMax) + 80;
}

}  // namespace

// A sender of 0.5.0 names no share, and is taken to have our cap.
void RelayInquiry::begin(const wire::Welcome& welcome, Credit& lent, Instant now) {
  if (!welcome.repairs) {
    const double usual = inquiry_share(context_.policy().budget_share, kUsualFloorShare);
    return begin_without_path(
        welcome.inquiry_terms.value_or(wire::InquiryTerms{welcome.inquiry_share.value_or(usual)}), now);
  }
  if (!context_.policy().repair) return;
  purse_.reset();
  lent_ = &lent;
  news_.begin(now);
  due_ = now + kSilenceMax;
}

void RelayInquiry::begin_without_path(const wire::InquiryTerms& terms, Instant now) {
  if (!context_.policy().repair || purse_) return;
  purse_.emplace(terms);
  due_ = now + kSilenceMax;
}

// The relay has counted both ways of each exchange, so there is no last report.
void RelayInquiry::end() {
  purse_.reset();
  lent_ = nullptr;
  paused_ = nullptr;
}

// If only the sender has stopped, the fleet may have stopped us too, and our path ended before it could say
// so. Any one relay may be dead or lack the news, so we then ask at once, and soon again at another.
void RelayInquiry::set_paused(Allowance* funds, Instant now) {
  if (std::exchange(paused_, funds) != nullptr || funds == nullptr) return;
  second_question_at_ = now + kSilenceMax;
  due_ = link_.pause() ? second_question_at_ : now + kRepeatGap;
}

void RelayInquiry::on_video(size_t bytes, Instant arrived) {
  video_at_ = arrived;
  link_.note_video(bytes);
  if (earned_at_ == kNever) earned_at_ = arrived + kFailoverMax + 2 * kFrameDeadline;
  if (purse_) purse_->on_video(bytes, arrived);
}

// An attach costs less than a question.
int64_t RelayInquiry::spent_lately_max(Instant now) const {
  if (!purse_) return 0;
  if (now - reported_at_ <= InquiryPurse::kWindow) return purse_->earned(now);
  return std::min(purse_->earned(now),
                  InquiryPurse::kWindow / kInquiryGap * 2 * question_bytes(context_.prices(*purse_)));
}

void RelayInquiry::on_cellular(const RelayLink::Delivery& delivery) {
  if (delivery.place.stream != stream_ || delivery.kind == wire::Kind::kRepair) return;
  const bool own = delivery.place.sender == context_.id();
  if (own || paused_ == nullptr) due_ = delivery.arrived + (own ? kInquiryGap : kSilenceMax);
  news_.note_heard(delivery.place.site, delivery.arrived);
  seated_ = seated_ || !own;
  if (!own) return;
  if (paused_ != nullptr && !link_.pause() && delivery.arrived < second_question_at_)
    due_ = second_question_at_;
  if (deposit_ && delivery.kind == wire::Kind::kAttached && delivery.asked == asked_at_)
    link_.usage().note_taken(delivery.message.reply, *std::exchange(deposit_, {}));
  // An attach has room for one other car's deposit, and a paused stream's credit can pay for the next.
  if (paused_ != nullptr && !link_.usage().spares().orphan(delivery.arrived).empty())
    due_ = delivery.arrived + kRepeatAfter;
  unanswered_ = 0;
  answered_by_ = delivery.place.site;
  if (delivery.kind == wire::Kind::kAttached || answered_at_ != kLongAgo) answered_at_ = delivery.arrived;
}

// The question does not wait until the counts can be paid for too. A small purse seldom holds enough for a
// deposit and a record, so they take turns at what is kept for the record, if the fleet has any.
bool RelayInquiry::attach(const RelayLink::Route& route, Instant now) {
  UsageLog& usage = link_.usage();
  // The next chance is seconds away, so one missed repeat is enough.
  const ByteView deposit = lacks_path() ? usage.spares().orphan(now, 3 * kDepositGap / 2) : ByteView();
  const bool deposits_turn = !deposit.empty() && (!context_.fleet_has_records() || left_deposit_);
  if (lacks_path() || usage.stranded()) {
    std::vector<wire::ReportEntry> counts = usage.newest_unsaved_bytes();
    counts.resize(usage.stranded() ? std::min(counts.size(), kCountsInAttachMax) : 0);
    if (link_.attach({route.place, route.allowance, deposits_turn ? 0 : route.kept}, now, std::move(counts),
                     deposit)) {
      left_deposit_ = false;
      deposit_.emplace(deposit.begin(), deposit.end());
      if (usage.stranded() || !deposit.empty()) reported_at_ = now;
      return true;
    }
  }
  // It still needs the receipt: no report will follow to find out that the relay has saved nothing.
  const AttachedCounts none = lacks_path() ? AttachedCounts(std::in_place) : std::nullopt;
  if ((purse_ && now < due_) || !link_.attach(route, now, none)) return false;
  deposit_.reset();
  left_deposit_ = !deposit.empty();
  return true;
}

// A question that is lost is repeated within a second, as long as that makes no more than one for each
// kFailoverMax of video.
bool RelayInquiry::is_due(Instant now) const {
  return now >= due_ ||
         (purse_ && unanswered_ > 0 && now - asked_at_ >= kRepeatAfter && video_at_ >= earned_at_);
}

void RelayInquiry::use_session(Allowance& funds, Instant now) {
  const RelayLink::Route route{{answered_by_, stream_, context_.id()}, funds};
  link_.fetch_revocations(route, now, lacks_path());
  const RelaySession* session = link_.sessions().find(route.place);
  if (!lacks_path() || session == nullptr || session->more_revocations ||
      (context_.fleet_has_records() && !session->question.answered))
    return;
  const bool thin = purse_ && purse_->video_bytes(now) / to_seconds(InquiryPurse::kWindow) <
                                  path_paying_bytes_per_s(context_.prices(funds), context_.policy());
  if (link_.usage().held_count() <= (thin ? kThinBacklogMax : kBacklogMax)) return;
  answered_at_ = kLongAgo;
  reported_at_ = now;
  link_.close({route.place, funds, question_bytes(context_.prices(funds))}, false, now);
}

// A relay can count the tries only of a car whose credential it has. If the sender went before it could
// show ours, we do so at each relay in turn, for as long as they answer and a search can still go on.
void RelayInquiry::introduce(Instant now) {
  const bool going_round = asked_at_ > video_at_ && unanswered_ == 0;
  if (lent_ == nullptr || lacks_path() || seated_ ||
      !(going_round || (now >= due_ && link_.usage().stranded())))
    return;
  std::vector<SiteId> sites = link_.candidates(stream_);
  std::erase_if(sites, [&](SiteId site) { return link_.sessions().has_met(site); });
  if (sites.empty()) return;
  const int64_t kept = context_.prices(*lent_).for_headers(kCreditKept) / (unanswered_ == 0 ? 8 : 3);
  if (!attach({{sites[unanswered_ % sites.size()], stream_, context_.id()}, *lent_, kept}, now)) return;
  ++unanswered_;
  asked_at_ = now;
  due_ = now + kFailoverMax;
}

// The sender chooses the path's relays, and a revoked one keeps to those that do not know.
void RelayInquiry::ask_beside_path(Instant now) {
  if (lacks_path() || now - looked_beside_at_ < kRepeatGap) return;
  looked_beside_at_ = now;
  if (news_.heard_lately(now) == 0 || !news_.is_due(now)) return;
  const SiteId site = news_.next(link_.candidates(stream_), now);
  if (site == kNoSite || news_.heard_lately(site, now)) return;
  // A viewer of a slow stream is never lent enough for both a question and the usual reserve.
  unpaid_since_ = std::min(unpaid_since_, now);
  const int64_t kept =
      context_.prices(*lent_).for_headers(kCreditKept) / (now - unpaid_since_ < kFailoverMax ? 2 : 10);
  if (!link_.attach({{site, stream_, context_.id()}, *lent_, kept}, now)) return;
  news_.note_asked(site, now);
  unpaid_since_ = kNever;
}

void RelayInquiry::tick(Instant now) {
  if ((!lacks_path() && lent_ == nullptr) || !link_.online()) return;
  if (now - video_at_ > kBlindAfter) return introduce(now);
  Allowance& funds = purse_ ? *purse_ : paused_ != nullptr ? *paused_ : *lent_;
  if (now - answered_at_ < kSessionLasts) use_session(funds, now);
  if (!is_due(now)) return ask_beside_path(now);
  const SiteId site = news_.next(link_.candidates(stream_), now);
  // Credit is soon lent again, but a purse may not fill before the session is over.
  const int64_t kept = purse_ ? question_bytes(context_.prices(funds)) : 0;
  if (site == kNoSite) {
    due_ = now + kInquiryGap;
  } else if (attach({{site, stream_, context_.id()}, funds, kept}, now)) {
    news_.note_asked(site, now);
    ++unanswered_;
    asked_at_ = now;
    if (purse_) earned_at_ += kFailoverMax;
    due_ = purse_ ? std::max(now + kFailoverMax, earned_at_ + kBlindAfter) : now + kFailoverMax;
  } else {
    due_ = std::max(due_, now + kTryGap);
  }
}

}  // namespace sidelink::car
