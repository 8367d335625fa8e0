#include "cameras/gstreamer_camera.h"

#include <gst/app/gstappsink.h>
#include <gst/video/video.h>

#include "node/io/clock.h"

namespace sidelink::node {
namespace {

class GstreamerCamera final : public LiveCamera {
 public:
  GstreamerCamera(GstElement* pipeline, const CameraSettings& settings)
      : pipeline_(pipeline),
        sink_(gst_bin_get_by_name(GST_BIN(pipeline), "out")),
        fitter_(settings.format.size) {
    gst_element_set_state(pipeline_, GST_STATE_PLAYING);
  }

  ~GstreamerCamera() override {
    gst_element_set_state(pipeline_, GST_STATE_NULL);
    gst_object_unref(sink_);
    gst_object_unref(pipeline_);
  }

  Result<Reading> read() override {
    const std::unique_ptr<GstSample, void (*)(GstSample*)> sample(
        gst_app_sink_try_pull_sample(GST_APP_SINK(sink_), kWaitMax.count() * GST_USECOND), gst_sample_unref);
    if (!sample) return Reading{};
    GstBuffer* buffer = gst_sample_get_buffer(sample.get());
    GstVideoInfo info;
    GstVideoFrame frame;
    if (!gst_video_info_from_caps(&info, gst_sample_get_caps(sample.get())) ||
        !gst_video_frame_map(&frame, &info, buffer, GST_MAP_READ))
      return fail("the pipeline gives no video");
    media::RawPicture raw{.signal = {static_cast<double>(info.par_n) / info.par_d,
                                     info.colorimetry.range == GST_VIDEO_COLOR_RANGE_0_255}};
    for (int i = 0; i < media::Picture::kPlanes; ++i)
      raw.planes[i] = {GST_VIDEO_FRAME_COMP_DATA(&frame, i), GST_VIDEO_FRAME_COMP_STRIDE(&frame, i),
                       GST_VIDEO_FRAME_COMP_WIDTH(&frame, i), GST_VIDEO_FRAME_COMP_HEIGHT(&frame, i)};
    const Result<const media::Picture*> picture = fitter_.fit(raw);
    gst_video_frame_unmap(&frame);
    const auto age =
        static_cast<int64_t>(gst_element_get_current_running_time(pipeline_) - GST_BUFFER_PTS(buffer));
    return picture.map([&](const media::Picture* fitted) {
      return Reading{{{fitted, system_now() - Duration{age / 1000}}}};
    });
  }

 private:
  GstElement* pipeline_;
  GstElement* sink_;
  media::PictureFitter fitter_;
};

}  // namespace

Result<std::unique_ptr<LiveCamera>> open_gstreamer_camera(const std::string& pipeline,
                                                          const CameraSettings& settings) {
  gst_init(nullptr, nullptr);
  const std::string whole = pipeline +
                            " ! videoconvert ! video/x-raw,format={I420,Y42B} ! appsink name=out sync=false "
                            "max-buffers=1 drop=true";
  GError* error = nullptr;
  GstElement* element = gst_parse_launch(whole.c_str(), &error);
  if (error != nullptr) return fail("{}", error->message);
  return std::make_unique<GstreamerCamera>(element, settings);
}

}  // namespace sidelink::node
