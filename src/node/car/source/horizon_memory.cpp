#include "node/car/source/horizon_memory.h"

#include <spdlog/spdlog.h>

#include <sstream>

#include "base/file.h"
#include "node/io/ask_disk.h"

namespace sidelink::node {

HorizonMemory::HorizonMemory(std::filesystem::path file, media::HorizonFinder& finder)
    : file_(std::move(file)), finder_(finder) {
  // Each stream that began would leave one more thread behind.
  const bool hung = !disk_questions().within(kDiskPatience);
  const Result<std::string> unread = fail("the disk does not answer");
  if (const auto text = hung ? unread : ask_disk([path = file_] { return read_file(path, 100); }, unread)) {
    media::HorizonRows rows;
    if (std::istringstream(*text) >> rows.top >> rows.bottom && -0.1 < rows.top && rows.top <= rows.bottom &&
        rows.bottom < 1.1)
      finder = media::HorizonFinder(rows);
    else
      spdlog::warn("{} is damaged, so the horizon is learnt again", file_.string());
  }
  kept_ = finder.rows();
}

HorizonMemory::~HorizonMemory() {
  if (writing_.valid()) writing_.wait_for(200ms);
}

void HorizonMemory::keep(Instant now) try {
  static auto& writes = *new Overdue;  // of all streams, so that a hung disk holds one thread at most
  if (finder_.rows() == kept_ || now - kept_at_ < 5s || writes.busy()) return;
  kept_ = finder_.rows();
  kept_at_ = now;
  writing_ = run_detached([file = file_, rows = kept_, job = writes.begin("keeping the horizon")]() mutable {
    const Overdue::Job ending = std::move(job);
    if (const Result<> written = write_file_atomically(file, fmt::format("{} {}\n", rows.top, rows.bottom));
        !written)
      spdlog::warn("cannot keep the horizon: {}", written.error().message);
  });
} catch (const std::system_error& error) {
  spdlog::warn("cannot keep the horizon: {}", error.what());
}

}  // namespace sidelink::node
