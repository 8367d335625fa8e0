#include "relay/clock_vote.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace sidelink::relay {
namespace {

constexpr size_t kBallotsMax = 15;

// Measured from the newest ballot, since a stream may go all day without a handshake.
constexpr Duration kBallotLife = 10min;

// The time that two of the three clocks agree on.
std::optional<WallTime> choice_of(const ClockVote::Ballot& ballot, WallTime relay, Instant now) {
  const WallTime own = ballot.own.read(now);
  const WallTime witness = ballot.witness ? ballot.witness->read(now) : WallTime{};
  if (clocks_agree(own, relay) || clocks_agree(witness, relay)) return relay;
  if (clocks_agree(own, witness)) return own;
  // Any clock that is set is better than the relay's if that is not.
  if (!is_set(relay) && is_set(std::max(own, witness))) return is_set(own) ? own : witness;
  return std::nullopt;
}

}  // namespace

ClockVote::Ballot ClockVote::ballot_of(CarId car, const wire::CarClocks& clocks, Instant now) {
  Ballot ballot{car, now, {clocks.own, now}};
  if (clocks.witness) ballot.witness.emplace(*clocks.witness, now);
  return ballot;
}

void ClockVote::cast(const Ballot& ballot) {
  std::erase_if(ballots_, [&](const Ballot& each) {
    return each.car == ballot.car || ballot.cast - each.cast > kBallotLife;
  });
  if (ballots_.size() == kBallotsMax) ballots_.pop_front();
  ballots_.push_back(ballot);
}

WallTime ClockVote::result(WallTime own, Instant now, const Ballot* extra) const {
  absl::InlinedVector<WallTime, kBallotsMax + 1> choices;
  const auto add = [&](const Ballot& ballot) {
    if (const std::optional<WallTime> choice = choice_of(ballot, own, now)) choices.push_back(*choice);
  };
  for (const Ballot& ballot : ballots_) {
    if (extra == nullptr || ballot.car != extra->car) add(ballot);
  }
  if (extra != nullptr) add(*extra);

  const auto support = [&](WallTime time) {
    return std::ranges::count_if(choices, [&](WallTime choice) { return clocks_agree(choice, time); });
  };
  WallTime best = own;
  auto most = support(own);
  for (const WallTime choice : choices) {
    if (choice == own || support(choice) <= most) continue;
    best = choice;
    most = support(choice);
  }
  return std::clamp(best, WallTime{}, wire::kWallTimeMax);
}

}  // namespace sidelink::relay
