#include "car/sending/size_choice.h"

namespace sidelink::car {

ReferenceState SizeChoice::choose(Instant capture, bool begun, bool key_wanted) {
  SharedChannel& channel = context_.channel;
  ReferenceState state;
  state.least_bytes_per_s = least_bytes_per_s(context_.prices(budget_), context_.policy());
  channel.note_asked(0);
  if (const std::optional<double> fair = channel.fair_bytes_per_s(capture)) {
    narrow_to_share(state, *fair, begun, capture);
  } else {
    narrow(state, strained_bytes_per_s(state.least_bytes_per_s, capture), Narrowing::kLoss, capture);
  }
  if (!begun) return state;
  const bool hurries = channel.wish() == wire::Wish::kUrgent && key_wanted;
  state.skip_wanted = state.small && !hurries && channel.skips(capture);
  if (state.skip_wanted) return state;
  shrink_for_bursts(state, capture);
  return state;
}

// In whole packets, since a short one is as easily lost as a full one.
std::optional<double> SizeChoice::strained_bytes_per_s(double least_bytes_per_s, Instant capture) const {
  if (context_.channel.is_crowded(capture)) return {};
  const double period_s = to_seconds(context_.channel.period());
  const double usual = source_.nominal_bytes_per_s * period_s;
  const double share = granter_.size_share();
  const double packets =
      std::max<double>(std::floor(share * usual / kPacketVideoBytes + 0.5), kSmallestFramePackets);
  const double bytes = std::max(packets * kPacketVideoBytes, least_bytes_per_s * period_s);
  return share < 1 && bytes < usual ? std::optional(bytes / period_s) : std::nullopt;
}

// Toward that rate, as far as the cap allows. False if the frame keeps its usual size.
bool SizeChoice::narrow(ReferenceState& state, std::optional<double> bytes_per_s, Narrowing cause,
                        Instant capture) {
  const std::optional<double> rate = budget_.narrow_to(bytes_per_s, capture);
  if (!rate || *rate * (context_.channel.halved() ? 2 : 1) >= source_.nominal_bytes_per_s) return false;
  state.bytes_wanted = static_cast<size_t>(std::lround(*rate * to_seconds(context_.channel.period())));
  state.small = true;
  state.cause = cause;
  narrowed_capture_ = capture;
  return true;
}

void SizeChoice::narrow_to_share(ReferenceState& state, double fair_bytes_per_s, bool begun,
                                 Instant capture) {
  SharedChannel& channel = context_.channel;
  const Narrowing cause = channel.halved() ? Narrowing::kHalfRate : Narrowing::kSharedChannel;
  if (!narrow(state, fair_bytes_per_s, cause, capture)) return;
  // What the cap adds to a squeezed frame is load too.
  const bool squeezed = fair_bytes_per_s < state.least_bytes_per_s;
  const auto fair_bytes = static_cast<size_t>(std::lround(fair_bytes_per_s * to_seconds(channel.period())));
  channel.note_asked(begun && squeezed ? fair_bytes : state.bytes_wanted, begun);
  if (squeezed) state.least_bytes_per_s = 0;
}

void SizeChoice::shrink_for_bursts(ReferenceState& state, Instant capture) {
  // A frame that is usually no larger than the smallest must not be asked to shrink after a dropped picture.
  if (source_.nominal_bytes_per_s * to_seconds(context_.channel.period()) <= kSmallestFrameBytes) return;
  const size_t bytes = granter_.size_wanted(capture);
  if (bytes == 0 || (state.small && bytes >= state.bytes_wanted)) return;
  state.bytes_wanted = bytes;
  state.small = true;
  state.cause = granter_.narrowing();
}

}  // namespace sidelink::car
