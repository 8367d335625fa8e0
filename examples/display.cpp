// Shows a running car's raw output from another process, for some seconds: display RAW [SECONDS]
#include <sidelink/sidelink.h>

#include <iostream>
#include <thread>

int main(int argc, char** argv) try {
  if (argc < 2) throw std::runtime_error("usage: display RAW [SECONDS]");
  const std::chrono::seconds span(argc > 2 ? std::stoi(argv[2]) : 10);
  std::cout << std::unitbuf;
  SidelinkViewer viewer{};
  viewer.on_show = [](void* /*user*/, const SidelinkFrame* frame) {
    // A real display copies frame->image to its back buffer here. It reads the clock last, and then flips.
    if (sidelink_now_ns() > frame->deadline_ns)
      sidelink_drop_frame(frame);
    else
      std::cout << "shown " << frame->image->width << " by " << frame->image->height << '\n';
  };
  viewer.on_view_lost = [](void* /*user*/) { std::cout << "view lost\n"; };
  viewer.on_refused = [](void* /*user*/, const char* reason) { std::cout << reason << '\n'; };
  SidelinkDisplay* display = sidelink_open_display(argv[1], &viewer);
  if (display == nullptr) throw std::runtime_error(sidelink_error());
  std::this_thread::sleep_for(span);
  sidelink_close_display(display);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
