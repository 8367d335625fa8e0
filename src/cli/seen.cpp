// `sidelink seen`: what a car's driver was shown, from the record in its data folder.
#include <absl/time/clock.h>

#include <deque>
#include <map>

#include "cli/command.h"
#include "media/decoding/jpeg_decoder.h"
#include "media/display/display.h"
#include "media/display/overlay.h"
#include "media/sources/movie_writer.h"
#include "node/record/driver_record.h"
#include "node/record/picture_entry.h"

namespace sidelink::cli {
namespace {

constexpr int kFps = 60;  // twice a camera's, so that frames which came unevenly are all there
constexpr std::string_view kNotKept = "SHOWN, BUT NOT KEPT";
constexpr absl::Duration kVideoMax = absl::Hours(1);

struct Options {
  std::filesystem::path data = "/var/lib/sidelink/car";
  std::string from;
  std::string to;
  std::string output;
  std::filesystem::path video;
};

struct Span {
  absl::Time from;
  absl::Time to;
};

Result<absl::Time> parse_time(const std::string& text, absl::Time otherwise) {
  if (text.empty()) return otherwise;
  const std::string today = absl::FormatTime("%F ", absl::Now(), absl::UTCTimeZone());
  absl::Time time;
  for (const char* format :
       {"%F %H:%M:%E*S", "%F %H:%M:%E*S%Ez", "%FT%H:%M:%E*S", "%FT%H:%M:%E*S%Ez", "%F %H:%M"})
    if (absl::ParseTime(format, text, &time, nullptr) ||
        absl::ParseTime(format, today + text, &time, nullptr))
      return time;
  return fail("\"{}\" is not a time such as 14:03:12 (today, UTC) or 2027-01-06T15:03:12+01:00", text);
}

using Timelines = std::map<std::string, node::Timeline>;  // by output

// Each output's last line before the span comes too, unless what it tells is not known to have lasted.
Result<> print_lines(const Options& options, const Span& span, Timelines& timelines) {
  struct Last {
    std::string text;
    bool lost = false;
  };
  std::map<std::string, Last> before;
  const auto print_before = [&] {
    for (const auto& [output, line] : std::exchange(before, {})) {
      using enum node::Timeline::State;
      const node::Timeline& timeline = timelines[output];
      if (timeline.has(line.lost ? kLost : kVideo, span.from - absl::Nanoseconds(1)) ||
          timeline.ends_lost_by(span.from))
        fmt::print("{}\n", line.text);
      else
        fmt::print("{}\t{}\tunknown\t\tthere is no record of this time\n",
                   absl::FormatTime(node::kRecordTimeFormat, span.from, absl::UTCTimeZone()), output);
    }
  };
  bool begun = false;
  Result<> read = node::read_lines(options.data, [&](const node::RecordLine& line) {
    if (!line.at || *line.at > span.to || (!options.output.empty() && line.output != options.output)) return;
    if (*line.at < span.from && !begun)
      before[std::string(line.output)] = {std::string(line.text), line.lost};
    if (*line.at < span.from) return;
    begun = true;
    print_before();
    fmt::print("{}\n", line.text);
  });
  if (!read) return read;
  print_before();
  return std::fflush(stdout) == 0 ? Result<>() : fail("cannot write the lines: {}", last_error());
}

// Turns one output's kept pictures into a film that runs in real time. Only the lines can say what the screen
// had where there is no picture, since a full disk takes no entry at all.
class Film {
 public:
  Film(const std::filesystem::path& path, const Span& span, Timelines timelines)
      : writer_(path, kFps), span_(span), timelines_(std::move(timelines)) {}

  Result<> add(const node::PictureEntry& entry) {
    const absl::Time at = absl::FromUnixMicros(entry.unix_micros);
    if (entry.lost) return at < span_.to ? blank(at, *entry.lost) : Result<>();
    timeline_ = &timelines_[entry.output];
    // The wall clock may yet be set back, so a picture after the span says only how far the film may go.
    if (at >= span_.to) {
      goes_on_ = true;
      if (!size_ && !size_after_) size_after_ = size_of(decoder_.decode(entry.jpeg));
      return {};
    }
    const bool set_back = at < std::exchange(last_at_, at);
    if (set_back) next_ = std::min(next_, std::max(at, span_.from));
    goes_on_ = false;
    if (at + held_for_ < span_.from) {
      words_.clear();
      return {};
    }
    const Result<const media::Picture*> picture = decoder_.decode(entry.jpeg);
    if (!size_) size_ = size_of(picture);
    if (Result<> filled = run_until(at); !filled) return filled;
    shown_ = picture ? media::scaled_with_bars(**picture, *size_) : card(kNotKept);
    shown_at_ = at;
    shown_until_ = at + held_for_;
    words_.clear();
    return {};
  }

  // It has the span from the first picture that was kept. After the last, it goes on as far as that drive's
  // lines tell of video, and has a second of the gap that follows.
  Result<> finish() {
    if (!size_) size_ = size_after_;
    const absl::Time shown = timeline_->video_until(shown_at_);
    const absl::Time last =
        std::max(shown_until_, std::min(shown + absl::Seconds(1), timeline_->known_until(shown_at_)));
    return run_until(goes_on_ ? span_.to : std::min({span_.to, last, next_ + kVideoMax})).and_then([&] {
      return writer_.finish();
    });
  }
  bool begun() const { return size_ || (size_after_ && goes_on_ && next_ < span_.to); }

 private:
  static media::PictureSize size_of(const Result<const media::Picture*>& picture) {
    return picture ? (*picture)->size() : media::PictureSize{};
  }

  media::Picture card(std::string_view words) const {
    media::Picture picture(*size_);
    media::Text(words, 2).draw_centred(picture, {0, 0, size_->width, size_->height}, media::kWhite);
    return picture;
  }

  media::Picture in_place_of_picture() const {
    using enum node::Timeline::State;
    const bool video = timeline_->has(kVideo, next_);
    const bool blanked = !words_.empty() && words_.front().first <= next_;
    // A line is dated a little before its picture, and a timer blanks a screen a little late.
    const bool lost =
        timeline_->has(kLost, next_) || (video && timeline_->has(kLost, next_ - absl::Seconds(1) / kFps));
    if (lost && (!video || blanked))
      return media::lost_view(*size_, words_.empty() ? "" : words_.front().second);
    if (!video) return card("NO RECORD");
    return next_ < shown_at_ + 2 * held_for_ ? shown_ : card(kNotKept);
  }

  // Blanks are filmed only once it is known how far the film goes.
  Result<> blank(absl::Time at, const std::string& words) {
    shown_until_ = std::min(shown_until_, at);
    words_.emplace_back(at, words);
    return {};
  }

  Result<> run_until(absl::Time end) {
    if (end - next_ > kVideoMax)
      return fail("the video would have a gap of over an hour: give --from and --to");
    for (; next_ < end; next_ += absl::Seconds(1) / kFps) {
      while (words_.size() > 1 && words_[1].first <= next_) words_.pop_front();
      Result<> written = writer_.write(next_ < shown_until_ ? shown_ : in_place_of_picture());
      if (!written) return written;
    }
    return {};
  }

  const absl::Duration held_for_ = absl::FromChrono(media::kViewLostAfter);
  media::MovieWriter writer_;
  Span span_;
  Timelines timelines_;
  const node::Timeline* timeline_ = nullptr;
  media::JpegDecoder decoder_{{4096, 4096}};
  std::optional<media::PictureSize> size_;
  std::optional<media::PictureSize> size_after_;
  bool goes_on_ = false;  // after the span
  media::Picture shown_;
  absl::Time shown_at_ = absl::InfinitePast();
  absl::Time shown_until_ = absl::InfinitePast();
  std::deque<std::pair<absl::Time, std::string>> words_;  // of the blanks since then
  absl::Time last_at_ = absl::InfiniteFuture();  // of the last picture, so that the first sets the clock
  absl::Time next_ = absl::InfiniteFuture();
};

Result<> write_video(const Options& options, const Span& span, Timelines timelines) {
  Film film(options.video, span, std::move(timelines));
  std::string filmed = options.output;
  for (const auto& file :
       node::RingFiles::list(options.data / node::kRecordFolder, node::kPicturesExtension)) {
    const Result<std::string> bytes = read_file(file);
    if (!bytes) return fail(bytes.error());
    ByteReader in(bytes_of(*bytes));
    while (const std::optional<node::PictureEntry> entry = node::read_entry(in)) {
      if (options.output.empty() && !film.begun() && !entry->lost) filmed = entry->output;
      if (entry->output != filmed) continue;
      if (Result<> added = film.add(*entry); !added) return added;
    }
  }
  if (!film.begun())
    return fail("no video of that time was kept: see keep_video_minutes in the car's config");
  return film.finish();
}

Result<int> run(const Options& options) {
  const Result<absl::Time> from = parse_time(options.from, absl::InfinitePast());
  const Result<absl::Time> to = parse_time(options.to, absl::InfiniteFuture());
  if (!from || !to) return fail((from ? to : from).error());
  if (*to < *from) return fail("--to is before --from");
  Timelines timelines;
  const auto add = [&](const node::RecordLine& line) { timelines[std::string(line.output)].add(line); };
  Result<> done = node::read_lines(options.data, add);
  if (done) done = print_lines(options, {*from, *to}, timelines);
  if (done && !options.video.empty()) done = write_video(options, {*from, *to}, std::move(timelines));
  return done.map([] { return kExitOk; });
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("data", options->data, "The car's data folder, or a copy of it")->capture_default_str();
  app.add_option("--from", options->from,
                 "A time, in UTC unless it has an offset, and today unless it has a date");
  app.add_option("--to", options->to, "Likewise");
  app.add_option("--output", options->output, "Only the output of this name");
  app.add_option("--video", options->video, "Also write the pictures that were kept to this MP4 file");
  return [options] { return run(*options); };
}

const Registration kRegistration({"seen", "Print what a car's driver was shown, and when",
                                  "sidelink seen --from 14:03:00 --to 14:03:30 --video incident.mp4",
                                  define});

}  // namespace
}  // namespace sidelink::cli
