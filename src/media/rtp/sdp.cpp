#include "media/rtp/sdp.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "base/number.h"
#include "media/syntax/h264.h"

namespace sidelink::media {
namespace {

using Text = absl::string_view;

constexpr Text kFormat = "a=fmtp:";

struct Media {
  size_t line = 0;
  std::string payload_type;
  std::string encoding;
  VideoDescription description;
  std::vector<std::string> other_types;  // that are on offer
};

// Of the payload types that the line lists, the first is the camera's choice.
Media begin_video(Text line, size_t number) {
  const std::vector<std::string> fields = absl::StrSplit(line, ' ', absl::SkipEmpty());
  Media video{number, fields.size() > 3 ? fields[3] : "", "H264"};
  if (fields.size() > 4) video.other_types.assign(fields.begin() + 4, fields.end());
  std::erase(video.other_types, video.payload_type);
  const int type = parse_number<int>(video.payload_type).value_or(kFreePayloadTypeMin);
  video.description.payload_type = parse_number<uint8_t>(video.payload_type);
  if (type < kFreePayloadTypeMin)
    video.encoding = type == kJpegPayloadType ? "JPEG" : "of payload type " + video.payload_type;
  return video;
}

Result<> read_parameter_sets(Text parameters, size_t line, std::vector<Bytes>& sets) {
  for (const Text parameter : absl::StrSplit(parameters, absl::ByAnyChar("; \t"))) {
    const std::pair<std::string, Text> pair = absl::StrSplit(parameter, absl::MaxSplits('=', 1));
    const std::string& key = pair.first;
    if (key == "config" && pair.second.size() % 2 == 0 &&
        std::ranges::all_of(pair.second, absl::ascii_isxdigit)) {
      const std::string headers = absl::HexStringToBytes(pair.second);
      if (!headers.empty()) sets.emplace_back(headers.begin(), headers.end());
    }
    if (key != "sprop-parameter-sets" && key != "sprop-vps" && key != "sprop-sps" && key != "sprop-pps")
      continue;
    for (const Text word : absl::StrSplit(pair.second, ',', absl::SkipEmpty())) {
      std::string bytes;
      if (!absl::Base64Unescape(word, &bytes))
        return fail("{}: \"{}\" in {} is not a parameter set in base64", line, std::string(word), key);
      for (const ByteView unit : h264::split_units(bytes_of(bytes), true))
        sets.emplace_back(unit.begin(), unit.end());
    }
  }
  return {};
}

}  // namespace

// VLC sends at an even pace, and its sender reports only repeat its last frame's timestamp.
Result<> check_sender(const VideoDescription& video) {
  if (!absl::StartsWithIgnoreCase(video.tool, "vlc ")) return {};
  return fail(
      "the video comes from VLC, which holds every frame for 250 ms or more, whatever its caching settings: "
      "have the camera, GStreamer or ffmpeg send it instead");
}

Result<VideoDescription> parse_sdp(std::string_view text) {
  std::vector<Media> videos;
  std::string session_control;
  std::string tool;
  bool in_session = true;
  bool in_video = false;
  size_t number = 0;
  for (Text line : absl::StrSplit(Text(text.data(), text.size()), '\n')) {
    ++number;
    line = absl::StripAsciiWhitespace(line);
    const std::vector<std::string> words = absl::StrSplit(line, absl::ByAnyChar(" /"), absl::SkipEmpty());
    if (absl::StartsWith(line, "m=")) {
      in_session = false;
      in_video = words[0] == "m=video";
      if (in_video) videos.push_back(begin_video(line, number));
    } else if (absl::ConsumePrefix(&line, "a=control:")) {
      if (in_session) session_control = std::string(line);
      if (in_video) videos.back().description.control = std::string(line);
    } else if (absl::ConsumePrefix(&line, "a=tool:")) {
      tool = std::string(line);
    } else if (in_video && words.size() > 1 && words[0] == "a=rtpmap:" + videos.back().payload_type) {
      videos.back().encoding = absl::AsciiStrToUpper(words[1]);
      const uint32_t rate = words.size() > 2 ? parse_number<uint32_t>(words[2]).value_or(0) : 0;
      if (rate > 0) videos.back().description.clock = {rate};
    } else if (in_video && absl::StartsWith(line, kFormat) &&
               std::ranges::count(videos.back().other_types, words[0].substr(kFormat.size())) == 0) {
      const Result<> read = read_parameter_sets(line, number, videos.back().description.parameter_sets);
      if (!read) return fail(read.error());
    }
  }
  if (videos.empty()) return fail("1: not an SDP with video: it has no m=video line");
  for (Media& video : videos) {
    video.description.session_control = session_control;
    video.description.tool = tool;
    if (video.encoding == "H265" || video.encoding == "HEVC") video.description.codec = CameraCodec::kH265;
    if (video.encoding == "MP4V-ES") video.description.codec = CameraCodec::kMpeg4;
    if (video.encoding == "JPEG") video.description.codec = CameraCodec::kJpeg;
    if (video.encoding == "H264" || video.description.codec != CameraCodec::kH264) return video.description;
  }
  return fail("{}: the video is {}: set the camera to H.264, H.265 or MJPEG", videos[0].line,
              videos[0].encoding);
}

}  // namespace sidelink::media
