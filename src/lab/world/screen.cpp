#include "lab/world/screen.h"

#include "lab/world/footage.h"

namespace sidelink::lab {

namespace {

// Only at a corner do lab cars have a pose, so they are told that they stand.
wire::Wish wish_of(const CarContext& context) {
  const CarPlace place = place_of(context.scenario, context.plan.id);
  if (is_urgent(context.scenario, place.convoy)) return wire::Wish::kUrgent;
  return context.scenario.groups[place.group].stands() ? wire::Wish::kIdle : wire::Wish::kOrdinary;
}

}  // namespace

EmulatedScreen::EmulatedScreen(const CarContext& context, node::CarProcess& car, CarId sender,
                               std::vector<Span> spans)
    : context_(context), car_(car), sender_(sender), spans_(std::move(spans)) {
  if (context.video.file.empty() && context.video.stock_player) chain_.emplace();
  if (!context.video.file.empty())
    decoder_ = context.charges_codec() ? media::TileDecoder(1) : media::TileDecoder();
}

void EmulatedScreen::want(bool wanted) {
  if (wanted == (!spans_.empty() && spans_.back().until == kEndOfTime)) return;
  const RunTime now = context_.host.now();
  wanted ? spans_.push_back({now, kEndOfTime}) : void(spans_.back().until = now);
  dismissed_ = !wanted;
  context_.recorder.add(record::Watching{recorded(now), context_.plan.id, sender_, wanted});
}

void EmulatedScreen::take(const ReceivedFrame& frame) {
  if (!watching_ || dismissed_) return;
  car_.note_outcome({frame.sender, frame.stream, frame.number, show(frame)});
  key_wanted_ = chain_ && !chain_->intact();
}

void EmulatedScreen::take(const ReceivedPiece& piece) {
  if (!watching_) return;
  const std::pair frame{piece.stream, piece.number};
  if (std::exchange(begun_, frame) != frame) work_done_ = 0;
  if (decoder_ && !decoder_->decode_piece(piece.number, piece.reference, piece.bytes))
    return car_.change().note_decode_failed(sender_);
  const double work = codec_work(context_.video, piece.bytes);
  work_done_ += work;
  charge(work);
}

// The decoder takes one piece after another.
void EmulatedScreen::charge(double work) {
  const Duration time = from_ms(work * to_ms(context_.video.decode_time()));
  const RunTime now = context_.host.now();
  busy_until_ = context_.charges_codec() ? std::max(now, busy_until_) + time : now;
}

double EmulatedScreen::work_left(const ReceivedFrame& frame) const {
  double work = frame.piece_ends.empty() ? codec_work(context_.video, frame.bytes) : 0;
  for (size_t begin = 0; const uint32_t end : frame.piece_ends) {
    work += codec_work(context_.video, ByteView(frame.bytes).first(end).subspan(begin));
    begin = end;
  }
  return std::max(0.0, work - (begun_ == std::pair{frame.stream, frame.number} ? work_done_ : 0));
}

bool EmulatedScreen::show(const ReceivedFrame& frame) {
  media::Picture* picture = nullptr;
  const RunTime began = context_.host.now();
  if (decoder_) {
    if (display_.tick_before(decode_time_, context_.plan.clock.read(began))) blank(began);
    const Result<media::DecodedFrame> decoded = decoder_->decode(frame.number, frame.reference, frame.bytes);
    if (!decoded) {
      car_.change().note_decode_failed(sender_);
      return false;
    }
    picture = decoded->picture;
  }
  charge(work_left(frame));
  const RunTime shown = busy_until_;
  decode_time_ = shown - began;
  car_.note_decode_time(sender_, decode_time_);

  const Instant reading = context_.plan.clock.read(shown);
  // The display's own timer goes on while a charge is served.
  const RunTime blank_at = std::max(context_.host.now(), context_.plan.clock.when(display_.next_wakeup()));
  if (display_.tick(reading)) blank(std::min(blank_at, shown));
  if (chain_ && !chain_->admit(frame)) return false;
  if (display_.offer(frame, reading) != media::Showing::kShown) {
    if (chain_) chain_->note_broken();
    return false;
  }
  const uint64_t hash = content_hash(picture != nullptr ? picture->bytes() : ByteView(frame.bytes));
  context_.recorder.add(record::Shown{recorded(shown), context_.plan.id, sender_, frame.number, hash});
  if (picture != nullptr) context_.publish(sender_, frame.number, *picture, frame.coverage, frame.repaired);
  return true;
}

void EmulatedScreen::blank(RunTime now) {
  context_.recorder.add(record::Blanked{recorded(now), context_.plan.id, sender_});
  if (chain_) chain_->note_broken();
}

void EmulatedScreen::advance(RunTime now) {
  const Instant reading = context_.plan.clock.read(now);
  if (display_.tick(reading)) blank(now);
  if (std::exchange(key_wanted_, false)) car_.change().note_decode_failed(sender_);
  for (; span_ < spans_.size() && spans_[span_].until <= now; ++span_) {
    if (std::exchange(watching_, false)) car_.change().unwatch(sender_, car_.now());
    display_ = {};
  }
  if (watching_ || span_ == spans_.size() || now < spans_[span_].from) return;
  watching_ = car_.change().watch(sender_, car_.now(), wish_of(context_)).has_value();
  SIDELINK_ASSERT(watching_);
}

RunTime EmulatedScreen::next_wakeup() const {
  if (span_ == spans_.size()) return kEndOfTime;
  if (!watching_) return spans_[span_].from;
  if (key_wanted_) return {};
  return std::min(spans_[span_].until, context_.plan.clock.when(display_.next_wakeup()));
}

}  // namespace sidelink::lab
