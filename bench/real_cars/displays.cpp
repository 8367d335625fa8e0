#include "real_cars/displays.h"

#include <poll.h>

#include "base/descriptor.h"

namespace sidelink::bench {
namespace {

constexpr size_t kSampleEvery = 257;
constexpr int kPollMs = 100;

bool fill(int pipe, std::span<uint8_t> bytes, const std::stop_token& stop) {
  while (!bytes.empty() && !stop.stop_requested()) {
    pollfd readable{pipe, POLLIN, 0};
    if (const ssize_t count = read(pipe, bytes.data(), bytes.size()); count > 0)
      bytes = bytes.subspan(count);
    else
      poll(&readable, 1, kPollMs);
  }
  return bytes.empty();
}

bool skip_line(int pipe, const std::stop_token& stop) {
  for (uint8_t letter = 0; letter != '\n';)
    if (!fill(pipe, {&letter, 1}, stop)) return false;
  return true;
}

}  // namespace

std::vector<uint8_t> sample_of(const Film& film, const uint8_t* picture) {
  std::vector<uint8_t> sample(static_cast<size_t>(film.width) * film.height / kSampleEvery);
  for (size_t i = 0; i < sample.size(); ++i) sample[i] = picture[i * kSampleEvery];
  return sample;
}

Display::Display(const Film& film, const std::filesystem::path& pipe, bool slots,
                 const lab::run::Cores& cores)
    : film_(film), picture_(film.bytes()), thread_([=, this](const std::stop_token& stop) {
        lab::run::keep_to(cores);  // as the library's thread then does
        // The car ends a stream whose picture was not read by its deadline.
        while (!slots && !stop.stop_requested()) read_pipe(pipe, stop);
        if (!slots) return;
        const SidelinkViewer viewer{.user = this, .on_show = [](void* user, const SidelinkFrame* frame) {
                                      static_cast<Display*>(user)->take(*frame);
                                    }};
        slots_.reset(sidelink_open_display(pipe.c_str(), &viewer));
      }) {}

void Display::read_pipe(const std::filesystem::path& pipe, const std::stop_token& stop) {
  const Descriptor reading(open(pipe.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!reading || !skip_line(reading.get(), stop)) return;
  while (skip_line(reading.get(), stop)) {
    const Instant begun = true_now();
    if (!fill(reading.get(), picture_, stop)) return;
    note(begun, true_now());
  }
}

// As a real display does, it copies the picture before it reads the clock.
void Display::take(const SidelinkFrame& frame) {
  std::copy_n(frame.image->i420, picture_.size(), picture_.begin());
  const Instant now = true_now();
  if (now.time_since_epoch() > std::chrono::nanoseconds(frame.deadline_ns))
    sidelink_drop_frame(&frame);
  else
    note(now, now);
}

void Display::note(Instant begun, Instant at) {
  if (const std::optional<int> told = film_.tick_told(picture_.data()))
    sightings_.push_back({begun, at, *told, sample_of(film_, picture_.data())});
}

const std::vector<Sighting>& Display::finish() {
  thread_ = {};
  slots_.reset();
  return sightings_;
}

}  // namespace sidelink::bench
