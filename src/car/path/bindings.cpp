#include "car/path/bindings.h"

namespace sidelink::car {
namespace {

constexpr Duration kPeerSiteFresh = 360ms;
constexpr Duration kBindingSpread = 100ms;  // until then, feedback may still come by the relay that was left

}  // namespace

void Bindings::add(StreamId stream, CarId sender, Purse& purse, Instant now) {
  members_.push_back({stream, sender, &purse, now});
}

void Bindings::remove(StreamId stream) {
  std::erase_if(members_, [&](const Member& member) { return member.stream == stream; });
}

std::vector<StreamId> Bindings::streams() const {
  std::vector<StreamId> streams(members_.size());
  std::ranges::transform(members_, streams.begin(), &Member::stream);
  return streams;
}

Bindings::Member* Bindings::find(StreamId stream) {
  const auto found = std::ranges::find(members_, stream, &Member::stream);
  return found == members_.end() ? nullptr : &*found;
}

Bindings::Member& Bindings::richest(Instant now) {
  return *std::ranges::max_element(members_, {},
                                   [&](const Member& member) { return member.purse->available(now); });
}

bool Bindings::announced(StreamId stream) const {
  const auto member = std::ranges::find(members_, stream, &Member::stream);
  return member != members_.end() && member->last_binding != kLongAgo;
}

wire::Heartbeat::Binding Bindings::binding_of(const Member& member) const {
  return {member.sender, moves_, failed_over_};
}

void Bindings::set_peer_site(StreamId stream, SiteId site, Instant now) {
  Member* member = find(stream);
  if (member == nullptr) return;
  member->peer_site = site;
  member->peer_site_told = now;
}

void Bindings::note_peer_heard(StreamId stream) {
  if (Member* member = find(stream)) member->peer_missing = member->peer_silent = false;
}

bool Bindings::note_peer_silent(StreamId stream) {
  Member* member = find(stream);
  if (member == nullptr || std::exchange(member->peer_silent, true)) return false;
  member->bound = false;  // the relay may have forgotten it, and would say so only to this stream's heartbeat
  return true;
}

// A sender can hand off across a cut that no relay has noticed yet. Feedback then keeps coming by the old
// one.
bool Bindings::note_feedback_path(StreamId stream, SiteId via, Instant arrived) {
  Member* member = find(stream);
  if (member == nullptr) return false;
  const RelaySession& session = *sessions_.current();
  if (via == session.site) {
    member->peer_silent = false;
    return false;
  }
  const bool settled = member->bound && arrived - member->bound_at > kBindingSpread;
  if (!settled || (failed_over_ && !session.status.isolated)) return false;
  member->peer_silent = true;
  member->peer_site = via;
  return true;
}

void Bindings::note_move(bool failed_over) {
  failed_over_ = failed_over;
  ++moves_;
  for (Member& member : members_) {
    member.bound = member.peer_missing = member.peer_silent = false;
    if (failed_over && member.sender == context_.id()) member.peer_site = kNoSite;
    member.last_binding = kLongAgo;
  }
}

void Bindings::note_forgotten() {
  for (Member& member : members_) member.bound = false;
}

bool Bindings::note_reply(StreamId stream, const wire::Reply& reply, Instant arrived) {
  Member* member = find(stream);
  if (member == nullptr) return false;
  const bool peer_found = member->peer_missing && !reply.status.peer_missing;
  // A relay that has lost a binding may have lost its peers' whereabouts with it.
  if (member->bound && !reply.bound) ++moves_;
  if (!member->bound) member->bound_at = arrived;
  member->bound = reply.bound;
  member->peer_missing = reply.status.peer_missing;
  // Receivers ask for their sender where it last reached them all, so it moves only within reach of there.
  if (member->sender == context_.id() && member->bound && !member->peer_missing && !member->peer_silent)
    member->peer_site = sessions_.current()->site;
  return peer_found;
}

Situation Bindings::assess(SiteId home, Trouble trouble, Instant now) const {
  Situation situation{.home = home, .trouble = trouble, .convoy = members_.front().sender};
  for (const Member& member : members_) {
    if (situation.peer_site == kNoSite) situation.peer_site = member.peer_site;
  }
  const RelaySession* session = sessions_.current();
  if (session == nullptr) return situation;
  situation.in_use = session->site;
  situation.in_use_isolated = session->status.isolated;
  situation.peer_overdue = std::ranges::any_of(members_, &Member::peer_silent);

  const Member* cut_off = trouble == Trouble::kNone ? find_cut_off(*session, now) : nullptr;
  if (cut_off == nullptr) return situation;
  situation.trouble = Trouble::kPeerMissing;
  // Peers that were last known here, and are not, have left and could not say where to.
  situation.peer_site = cut_off->peer_site == session->site ? kNoSite : cut_off->peer_site;
  situation.peer_overdue = cut_off->peer_silent;
  situation.sending = cut_off->sender == context_.id();
  return situation;
}

const Bindings::Member* Bindings::find_cut_off(const RelaySession& session, Instant now) const {
  const auto is_cut_off = [&](const Member& member) {
    const bool elsewhere = member.peer_site != kNoSite && member.peer_site != session.site;
    const bool unheard = member.peer_missing || member.peer_silent;
    if (!session.status.isolated) return unheard && elsewhere;
    return unheard || (elsewhere && now - member.peer_site_told < kPeerSiteFresh);
  };
  // A car in a chain goes to its own sender first, and its receivers then come to it.
  auto found = std::ranges::find_if(
      members_, [&](const Member& member) { return member.sender != context_.id() && is_cut_off(member); });
  if (found == members_.end()) found = std::ranges::find_if(members_, is_cut_off);
  return found == members_.end() ? nullptr : &*found;
}

}  // namespace sidelink::car
