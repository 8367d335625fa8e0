#include "lab/demo/script.h"

#include "media/sources/picture_source.h"

namespace sidelink::lab::demo {
namespace {

// One machine does the work of eleven cars' codecs, and makes the video as well.
constexpr uint32_t kCoresForFullSize = 6;
constexpr media::PictureSize kSizeFull{960, 540};
constexpr media::PictureSize kSizeSmall{640, 360};
constexpr media::PictureSize kSizeLeast{448, 252};

}  // namespace

Result<Scenario> make_scenario(const Settings& settings, uint32_t cores) {
  const media::PictureSize size = cores >= kCoresForFullSize ? kSizeFull : kSizeSmall;
  VideoSpec video{.file = kDrawnRoad,
                  .width = static_cast<uint32_t>(size.width),
                  .height = static_cast<uint32_t>(size.height)};
  if (!settings.clip.empty()) {
    std::error_code error;
    if (!std::filesystem::is_regular_file(settings.clip, error))
      return fail("there is no file {}", settings.clip.string());
    video.file = std::filesystem::absolute(settings.clip);
    if (const auto opened = media::open_pictures(video.file, {size}); !opened) return fail(opened.error());
  }
  const Group both{.count = 1,
                   .placement = Placement::kListed,
                   .sites = {SiteId{0}},
                   .video = video,
                   .direct = {.burst_loss = 0}};
  const media::PictureSize at_corner = cores >= kCoresForFullSize ? kSizeSmall : kSizeLeast;
  Group corner = both;
  corner.cars = 3;
  corner.video = {.bitrate_mbps = 2,
                  .file = kDrawnRoad,
                  .width = static_cast<uint32_t>(at_corner.width),
                  .height = static_cast<uint32_t>(at_corner.height)};
  corner.corner = {.layout = Layout::kTee,
                   .cameras = {Role::kRoadside, Role::kParked},
                   .degrees = {85, 95},
                   .speed_kmh = {28, 36},
                   .told = Told::kNothing,
                   .hidden_range_m = {150, 200},
                   .corner_at_s = 9,
                   .every_s = 14};
  Scenario scenario{.name = "demo",
                    .duration_s = static_cast<double>(std::max(settings.duration_s, settings.watched_s)),
                    .groups = {both, both, corner}};
  scenario.policy.direct_resend = true;
  scenario.groups.front().cellular_alone = true;
  return scenario;
}

std::string describe_picture(const Scenario& scenario) {
  const VideoSpec& video = scenario.groups.front().video;
  const std::string source =
      video.file == kDrawnRoad ? "a drawn road at" : video.file.filename().string() + " at up to";
  const std::string reason =
      std::cmp_equal(video.width, kSizeFull.width)
          ? ""
          : fmt::format(" The picture is smaller because there are under {} cores.", kCoresForFullSize);
  return fmt::format("In each of two convoys, one car streams {} {}x{} and {} Mbps to the three behind it.{}",
                     source, video.width, video.height, video.bitrate_mbps, reason);
}

}  // namespace sidelink::lab::demo
