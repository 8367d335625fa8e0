// `sidelink seen`: what a car's driver was shown, from the record in its data folder.
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>

#include <deque>
#include <map>

#include "cli/command.h"
#include "lab/pictures/movie_writer.h"
#include "media/decoding/jpeg_decoder.h"
#include "media/display/display.h"
#include "media/display/overlay.h"
#include "node/record/driver_record.h"
#include "node/record/picture_entry.h"

namespace sidelink::cli {
namespace {

constexpr int kFps = 60;  // twice a camera's, so that frames which came unevenly are all there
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

// Each output's last line before the span comes too, since it says how the span began.
Result<> print_lines(const Options& options, const Span& span) {
  const std::filesystem::path folder = options.data / node::kRecordFolder;
  const std::vector<std::filesystem::path> files = node::RingFiles::list(folder, node::kLinesExtension);
  if (files.empty()) return fail("{}: no record can be read there", folder.string());
  std::map<std::string, std::string> before;
  const auto print_before = [&] {
    for (const auto& [output, line] : std::exchange(before, {})) fmt::print("{}\n", line);
  };
  bool begun = false;
  for (const std::filesystem::path& file : files) {
    const Result<std::string> text = read_file(file);
    if (!text) return fail(text.error());
    for (const absl::string_view line : absl::StrSplit(text->substr(0, text->rfind('\n') + 1), '\n')) {
      const std::vector<std::string> fields = absl::StrSplit(line, '\t');
      absl::Time at;
      if (fields.size() < 2 || !absl::ParseTime(absl::RFC3339_full, fields[0], &at, nullptr)) continue;
      if (at > span.to || (!options.output.empty() && fields[1] != options.output)) continue;
      if (at < span.from && !begun) before[fields[1]] = std::string(line);
      if (at < span.from) continue;
      begun = true;
      print_before();
      fmt::print("{}\n", std::string(line));
    }
  }
  print_before();
  return {};
}

// Turns one output's kept pictures into a film that runs in real time.
class Film {
 public:
  Film(const std::filesystem::path& path, const Span& span) : writer_(path, kFps), span_(span) {}

  Result<> add(const node::PictureEntry& entry) {
    const absl::Time at = absl::FromUnixMicros(entry.unix_micros);
    if (entry.lost) return at < span_.to ? blank(at, *entry.lost) : Result<>();
    // The wall clock may yet be set back, so a picture after the span says only how far the film may go.
    if (at >= span_.to) {
      goes_on_ = true;
      if (!size_ && !size_after_) size_after_ = size_of(decoder_.decode(entry.jpeg));
      return {};
    }
    next_ = std::min(next_, std::max(at, span_.from));
    goes_on_ = false;
    if (at + held_for_ < span_.from) {
      words_.clear();
      return {};
    }
    const Result<const media::Picture*> picture = decoder_.decode(entry.jpeg);
    if (!size_) size_ = size_of(picture);
    if (Result<> filled = run_until(at); !filled) return filled;
    shown_ = picture ? media::scaled_with_bars(**picture, *size_) : media::Picture(*size_);
    if (!picture)
      media::Text("SHOWN, BUT NOT KEPT", 2)
          .draw_centred(shown_, {0, 0, size_->width, size_->height}, media::kWhite);
    shown_at_ = at;
    shown_until_ = at + held_for_;
    words_.clear();
    return {};
  }

  // It has as much of the span as lies between the first picture that was kept and a second after the last.
  Result<> finish() {
    if (!size_) size_ = size_after_;
    return run_until(goes_on_ ? span_.to : std::min(span_.to, shown_at_ + absl::Seconds(1))).and_then([&] {
      return writer_.finish();
    });
  }
  bool begun() const { return size_ || (size_after_ && goes_on_ && next_ < span_.to); }

 private:
  static media::PictureSize size_of(const Result<const media::Picture*>& picture) {
    return picture ? (*picture)->size() : media::PictureSize{};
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
      const std::string words = words_.empty() ? "" : words_.front().second;
      Result<> written = writer_.write(next_ < shown_until_ ? shown_ : media::lost_view(*size_, words));
      if (!written) return written;
    }
    return {};
  }

  const absl::Duration held_for_ = absl::FromChrono(media::kViewLostAfter);
  lab::MovieWriter writer_;
  Span span_;
  media::JpegDecoder decoder_{{4096, 4096}};
  std::optional<media::PictureSize> size_;
  std::optional<media::PictureSize> size_after_;
  bool goes_on_ = false;  // after the span
  media::Picture shown_;
  absl::Time shown_at_ = absl::InfinitePast();
  absl::Time shown_until_ = absl::InfinitePast();
  std::deque<std::pair<absl::Time, std::string>> words_;  // of the blanks since then
  absl::Time next_ = absl::InfiniteFuture();
};

Result<> write_video(const Options& options, const Span& span) {
  Film film(options.video, span);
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
  Result<> done = print_lines(options, {*from, *to});
  if (done && !options.video.empty()) done = write_video(options, {*from, *to});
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
