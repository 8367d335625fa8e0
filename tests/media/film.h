// A camera's frames beside the pictures that they should give, and their way through an RtpDecoder.
#pragma once

#include <thread>

#include "media/decoding/rtp_decoder.h"
#include "media/h264_camera.h"
#include "media/syntax/h265.h"

namespace sidelink::media {

using Indices = std::vector<size_t>;

inline constexpr size_t kSettling = 2;  // frames whose age cannot yet be known

struct Film {
  CameraCodec codec;
  std::vector<Units> frames;
  std::vector<Bytes> pictures;  // as ffmpeg decodes the undamaged stream, in I420
};

// Forty frames of 256 by 144, of which every tenth is a key frame.
inline Film shoot(CameraCodec codec, const std::string& options,
                  const std::string& filter = "format=yuv420p") {
  const Scratch scratch;
  const bool h264 = codec == CameraCodec::kH264;
  const std::string path = scratch.path(h264 ? "a.h264" : "a.hevc");
  run_ffmpeg(
      {"-f", "lavfi", "-i", "testsrc2=s=256x144:r=30,noise=alls=20:allf=t," + filter, "-frames:v", "40",
       "-preset", "veryfast", "-tune", "zerolatency", "-threads", "1", h264 ? "-x264-params" : "-x265-params",
       "aud=1:keyint=10:scenecut=0:repeat-headers=1:" + std::string(h264 ? "" : "log-level=none:pools=1:") +
           options,
       path});
  run_ffmpeg({"-i", path, "-vf", "scale=out_range=tv,format=yuv420p", scratch.path("a.yuv")});
  Film film{codec};
  const Bytes stream = scratch.read(h264 ? "a.h264" : "a.hevc");
  for (const ByteView unit : h264::split_units(stream)) {
    if (h264 ? h264::type_of(unit[0]) == h264::UnitType::kDelimiter : h265::type_of(unit[0]) == 35)
      film.frames.emplace_back();
    else if (!film.frames.empty())
      film.frames.back().emplace_back(unit.begin(), unit.end());
  }
  const Bytes pixels = scratch.read("a.yuv");
  for (ByteReader in(pixels); in.remaining() > 0;) {
    const ByteView picture = in.get_bytes(pixels.size() / 40);
    film.pictures.emplace_back(picture.begin(), picture.end());
  }
  return film;
}

inline std::vector<Sent> send(const Film& film, Markers markers = Markers::kRight) {
  return H264Camera{.markers = markers, .h265 = film.codec == CameraCodec::kH265}.send(film.frames);
}

struct Outcome {
  Indices shown;
  std::vector<Picture> pictures;
  std::vector<std::string> problems;
  size_t key_requests = 0;
};

// The ffmpeg command answers in its own time, so with `last` this goes on until that frame's picture has
// come.
inline Outcome decode(const VideoDescription& video, const std::vector<Sent>& sent,
                      std::optional<size_t> last = {}) {
  RtpDecoder decoder(video, {.require_reports = false}, {}, 1);
  Outcome outcome;
  const auto collect = [&](Instant now) {
    if (const std::optional<TimedPicture> timed = decoder.take_picture()) {
      outcome.shown.push_back((timed->capture - Instant{} + 5ms) / H264Camera::kInterval);
      outcome.pictures.push_back(*timed->picture);
    }
    if (std::string problem = decoder.take_problem(); !problem.empty()) outcome.problems.push_back(problem);
    outcome.key_requests += decoder.take_key_request(now) ? 1 : 0;
  };
  size_t frames = 0;
  bool in_step = true;
  for (const Sent& packet : sent) {
    decoder.on_datagram(packet.datagram, packet.at);
    collect(packet.at);
    if (!last || !parse_rtp(packet.datagram)->marker) continue;
    // Up to the first trouble, each frame's picture is waited for. On a busy machine the command could
    // otherwise meet the damage only after it had been given the key frame that should mend it.
    const auto behind = [&] { return outcome.shown.size() + kSettling < frames; };
    ++frames;
    in_step = in_step && outcome.problems.empty();
    for (int tries = outcome.shown.empty() ? 1000 : 100; in_step && behind(); in_step = --tries > 0) {
      std::this_thread::sleep_for(10ms);
      collect(packet.at);
    }
    // While the command starts, nothing waits for it, and a wrong picture could be overtaken unseen.
    if (outcome.shown.empty()) std::this_thread::sleep_for(25ms);
  }
  for (int tries = 0; last && tries < 1000 && (outcome.shown.empty() || outcome.shown.back() != last);
       ++tries) {
    std::this_thread::sleep_for(10ms);
    collect(sent.back().at);
  }
  return outcome;
}

// Which frames were shown. A picture that is not its own frame's fails the test.
inline Indices shown(const Outcome& outcome, const Film& film, int tolerance = 0) {
  for (size_t i = 0; i < outcome.shown.size(); ++i)
    EXPECT_TRUE(std::ranges::equal(outcome.pictures[i].bytes(), film.pictures.at(outcome.shown[i]),
                                   [&](int a, int b) { return std::abs(a - b) <= tolerance; }))
        << "frame " << outcome.shown[i];
  return outcome.shown;
}

inline Indices all_but(size_t first = 0, size_t end = 0) {
  Indices indices;
  for (size_t i = kSettling; i < 40; ++i)
    if (i < first || i >= end) indices.push_back(i);
  return indices;
}

inline std::vector<CameraCodec> nal_codecs() {
  if (!decodes_h265()) return {CameraCodec::kH264};
  return {CameraCodec::kH264, CameraCodec::kH265};
}

}  // namespace sidelink::media
