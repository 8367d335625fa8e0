// Watches a car with an H.264 decoder of its own for some seconds: h264_receiver CONFIG CAR [SECONDS]
#include <sidelink/vehicle.h>

#include <iostream>
#include <thread>

#include "h264_decoder.h"

namespace {

struct Screen {
  H264Decoder decoder;
  std::string warning;
  int shown = 0;
  int undecoded = 0;
};

bool decode(void* user, const SidelinkFrame* frame) {
  auto& screen = *static_cast<Screen*>(user);
  if (SidelinkFrameDetails details{}; sidelink_frame_details(frame, &details))
    screen.warning = details.warning;
  const bool decoded = screen.decoder.decode({frame->bytes, frame->size});
  screen.undecoded += decoded ? 0 : 1;
  return decoded;
}

// A real screen would now take decoder.i420(), draw the warning on it, and drop it if it could not be up by
// frame->deadline_ns.
void show(void* user, const SidelinkFrame* /*frame*/) { ++static_cast<Screen*>(user)->shown; }

}  // namespace

int main(int argc, char** argv) try {
  if (argc < 3) throw std::runtime_error("usage: h264_receiver CONFIG CAR [SECONDS]");
  const auto ahead = static_cast<uint32_t>(std::stoul(argv[2]));
  Screen screen;
  sidelink::Vehicle car(argv[1]);
  const SidelinkViewer viewer{.user = &screen,
                              .codecs = 1 << SIDELINK_CODEC_H264 | 1 << SIDELINK_CODEC_H264_LONG_TERM,
                              .on_decode = decode,
                              .on_show = show,
                              .on_view_lost = [](void*) { std::cout << "view lost\n"; },
                              .on_refused = [](void*, const char* reason) { std::cout << reason << '\n'; }};
  if (!sidelink_watch(car.handle(), ahead, &viewer)) throw std::runtime_error(sidelink_error());
  std::this_thread::sleep_for(std::chrono::seconds(argc > 3 ? std::stoi(argv[3]) : 10));
  car.stop_watching(ahead);
  std::cout << "shown " << screen.shown << " frames of car " << ahead << ", and could not decode "
            << screen.undecoded << '\n';
  return screen.shown > 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
