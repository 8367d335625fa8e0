#include "node/record/picture_entry.h"

#include <fcntl.h>

#include "base/file.h"
#include "media/display/display.h"

namespace sidelink::node {
namespace {

constexpr std::string_view kLostMark = "lost\t";  // which no JPEG file begins with
// So that files with nothing but blanks do not pile up for ever.
constexpr Duration kFileWeightMin = 100ms;
constexpr size_t kHeadBytesMax = 1024;

bool is_blank(ByteView content) {
  return std::ranges::equal(content.first(std::min(content.size(), kLostMark.size())), bytes_of(kLostMark));
}

}  // namespace

std::string write_entry(const PictureEntry& entry) {
  const std::string blank = std::string(kLostMark) + entry.lost.value_or("");
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(static_cast<uint64_t>(entry.unix_micros));
  for (const ByteView part : {bytes_of(entry.output), entry.lost ? bytes_of(blank) : entry.jpeg}) {
    out.put_varint(part.size());
    out.put_bytes(part);
  }
  return {bytes.begin(), bytes.end()};
}

std::optional<PictureEntry> read_entry(ByteReader& in) {
  PictureEntry entry{static_cast<int64_t>(in.get<uint64_t>())};
  const ByteView output = in.get_bytes(in.get_varint());
  const ByteView content = in.get_bytes(in.get_varint());
  if (!in.ok() || output.empty()) return std::nullopt;
  entry.output.assign(output.begin(), output.end());
  if (is_blank(content))
    entry.lost.emplace(content.begin() + kLostMark.size(), content.end());
  else
    entry.jpeg = content;
  return entry;
}

// It reads only the head of each entry.
Duration time_shown_in(const std::filesystem::path& file) {
  const Descriptor opened(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  posix_fadvise(opened.get(), 0, 0, POSIX_FADV_RANDOM);
  Duration total{};
  std::optional<uint64_t> shown_at;
  Bytes head(kHeadBytesMax);
  for (off_t place = 0;;) {
    const size_t count = std::max<ssize_t>(pread(opened.get(), head.data(), head.size(), place), 0);
    ByteReader in(ByteView(head).first(count));
    const auto at = in.get<uint64_t>();
    const bool named = !in.get_bytes(in.get_varint()).empty();
    const uint64_t size = in.get_varint();
    if (!in.ok() || !named || size > kFileBytesMax) return std::max(total, kFileWeightMin);
    place += static_cast<off_t>(count - in.remaining() + size);
    const bool lost = size >= kLostMark.size() && is_blank(in.get_rest());
    // Two outputs' pictures may be a little out of order, and the wall clock may have been set.
    if (shown_at && at > *shown_at)
      total += Duration(std::min<uint64_t>(at - *shown_at, media::kViewLostAfter / 1us));
    shown_at = lost ? std::nullopt : std::optional(at);
  }
}

}  // namespace sidelink::node
