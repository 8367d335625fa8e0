#include "node/record/driver_record.h"

#include <absl/time/clock.h>

#include "base/background.h"
#include "media/codec/jpeg.h"
#include "media/display/drawing.h"
#include "media/display/overlay.h"
#include "media/syntax/h264.h"
#include "media/syntax/h264_format.h"
#include "node/io/clock.h"
#include "node/record/picture_entry.h"

namespace sidelink::node {
namespace {

constexpr size_t kMegabyte = 1'000'000;

RingFiles::Limits line_limits() {
  return {.bytes_per_file = 64'000, .bytes = 30 * kMegabyte, .bytes_waiting = kMegabyte, .lines = true};
}

RingFiles::Limits picture_limits(size_t minutes) {
  return {.time_per_file = 10s,
          .bytes = 500 * kMegabyte * minutes,
          .bytes_waiting = 30 * kMegabyte,
          .time_in = time_shown_in,
          .time = std::chrono::minutes(minutes)};
}

std::string_view note_on(Witness::Proof proof) {
  if (proof == Witness::Proof::kSent) return "sent to a player, and not known to be seen";
  return proof == Witness::Proof::kNoScreen ? "only counted, since this output has no screen" : "";
}

// The warning is one that the screen's own decoder has to draw.
Bytes jpeg_of(const media::Picture& picture, Witness::Proof proof, const std::string& warning) {
  constexpr int kQuality = 70;
  if (!warning.empty()) {
    media::Picture warned = picture;
    media::draw_overlay(warned, {.warning = warning});
    return jpeg_of(warned, proof, "");
  }
  if (proof == Witness::Proof::kTaken) return media::to_jpeg(picture, kQuality).value_or(Bytes{});
  media::Picture labelled = picture;
  const int scale = std::max(1, picture.height() / 360);
  const media::Text words("SENT, NOT KNOWN TO BE SEEN", scale);
  const int width = media::even(words.width() + 8);
  const int height = 10 * scale;
  const media::Box box{media::even((picture.width() - width) / 2), picture.height() - height, width, height};
  media::fill(labelled, box, {16});
  words.draw_centred(labelled, box, media::kWhite);
  return media::to_jpeg(labelled, kQuality).value_or(Bytes{});
}

constexpr int kPictureBacklogMax = 15;
constexpr int kFrameBacklogMax = 300;

}  // namespace

DriverRecord::DriverRecord(const std::filesystem::path& data, size_t video_minutes)
    : keeps_video_(video_minutes > 0),
      lines_(data / kRecordFolder, std::string(kLinesExtension), line_limits()),
      pictures_(data / kRecordFolder, std::string(kPicturesExtension), picture_limits(video_minutes)) {
  if (!keeps_video_) return;
  encoder_.loop().post([] { run_in_background("record", 10); });
  encoder_.start();
}

void DriverRecord::start() {
  lines_.start();
  pictures_.start();
}

// Two clocks are never read at one instant, and that must not look like a wall clock that was set back.
absl::Time Witness::date(Instant at) {
  dated_ = std::max(dated_, at);
  const Duration ago = system_now() - dated_;
  const absl::Time wall = absl::Now() - absl::FromChrono(ago);
  if (wall > dated_wall_ || wall < dated_wall_ - absl::Milliseconds(100)) dated_wall_ = wall;
  return dated_wall_;
}

void Witness::write(std::string_view view, std::string_view whose, std::string_view why, absl::Time wall) {
  std::string lines = lines_.line(view, whose, why, dated_, wall);
  if (!lines.empty()) record_.lines_.append(std::move(lines), lines_.break_line());
}

void Witness::lost(std::string_view why, Instant at) { write("lost", "", why, date(at)); }

void Witness::Decoder::decode(const ReceivedFrame& frame) {
  picture = nullptr;
  broken = broken && frame.reference.has_value();
  if (broken) return;
  if (frame.codec == Codec::kVp8) picture = vp8.decode(frame.bytes).value_or(nullptr);
  if (frame.codec != Codec::kH264 && frame.codec != Codec::kH264LongTerm) return;
  const std::vector<ByteView> units = media::h264::split_units(frame.bytes);
  if (frame.codec == Codec::kH264LongTerm) return decode_with_gaps(frame, units);
  for (const ByteView& unit : units)
    if (!h264.push(unit, &unit == &units.back(), [&](bool) { return media::FrameTime{frame.deadline}; }))
      return;
  picture = h264.take().value_or(media::TimedPicture{}).picture;
}

// A camera's decoder would take each frame that was skipped for a loss.
void Witness::Decoder::decode_with_gaps(const ReceivedFrame& frame, const std::vector<ByteView>& units) {
  using media::h264::UnitType;
  for (const ByteView unit : units) {
    const UnitType type = media::h264::type_of(unit[0]);
    if (const auto form = type == UnitType::kSps ? media::h264::parse_form(unit) : std::nullopt;
        form && !frame.reference)
      long_term =
          media::h264::suits_openh264(*form) ? media::make_openh264_decoder(form->signal, kSizeMax) : nullptr;
    if (!long_term) continue;
    const bool slice = type <= UnitType::kKeySlice;
    if (slice ? !long_term->decode({.unit = unit}) : !long_term->add_unit(unit)) return long_term.reset();
  }
  if (long_term) picture = long_term->take().value_or(media::TimedPicture{}).picture;
}

void Witness::decoding(const ReceivedFrame& frame) {
  if (!record_.keeps_video_) return;
  if (!decoder_) decoder_ = std::make_shared<Decoder>();
  const bool missed = std::exchange(undecoded_, record_.backlog_ >= kFrameBacklogMax);
  if (undecoded_) return;
  ++record_.backlog_;
  record_.encoder_.loop().post([&record = record_, decoder = decoder_, frame, missed] {
    decoder->broken |= missed;
    decoder->decode(frame);
    --record.backlog_;
  });
}

std::shared_ptr<media::Picture> Witness::copy(const media::Picture* picture) const {
  const bool wanted = picture != nullptr && record_.keeps_video_ && record_.backlog_ < kPictureBacklogMax;
  return wanted ? std::make_shared<media::Picture>(*picture) : nullptr;
}

// Entries of an output that has no screen would push the driver's pictures out of the files.
bool Witness::keeps_entries() const { return record_.keeps_video_ && proof_ != Proof::kNoScreen; }

// Each entry waits behind the earlier pictures, since the file is read as being in order.
void Witness::shown(const Showing& showing, Instant at) {
  const absl::Time wall = date(at);
  if (!std::exchange(has_shown_, true)) record_.start();
  const bool whole = showing.coverage.whole();
  std::string why;
  for (const std::string_view part :
       {whole ? "" : describe(showing.coverage.cause), std::string_view(showing.warning), note_on(proof_)})
    why += fmt::format("{}{}", why.empty() || part.empty() ? "" : "; ", part);
  write(whole ? "whole" : "reduced",
        showing.caption.empty() ? fmt::format("CAR {}", raw(showing.sender)) : showing.caption, why, wall);
  if (!keeps_entries()) return;
  words_.reset();

  // A picture that cannot be kept leaves an empty entry, so that it is not taken for a gap.
  const auto keep = [&record = record_, proof = proof_,
                     empty = PictureEntry{absl::ToUnixMicros(wall), output_},
                     warning = showing.decoded ? showing.warning : ""](const media::Picture* kept) {
    const Bytes jpeg = kept == nullptr ? Bytes{} : jpeg_of(*kept, proof, warning);
    record.pictures_.append(write_entry({empty.unix_micros, empty.output, jpeg}), write_entry(empty));
  };
  if (record_.backlog_ >= kPictureBacklogMax ||
      (!showing.picture && (!showing.decoded || !decoder_ || undecoded_)))
    return record_.encoder_.loop().post([keep] { keep(nullptr); });
  ++record_.backlog_;
  record_.encoder_.loop().post([&record = record_, keep, decoder = decoder_, copy = showing.picture] {
    keep(copy ? copy.get() : decoder->picture);
    --record.backlog_;
  });
}

void Witness::blanked(const std::string& words, Instant at) {
  if (!keeps_entries() || std::exchange(words_, words) == words) return;
  record_.encoder_.loop().post(
      [&record = record_, entry = write_entry({absl::ToUnixMicros(date(at)), output_, {}, words})] {
        record.pictures_.append(entry, entry);
      });
}

}  // namespace sidelink::node
