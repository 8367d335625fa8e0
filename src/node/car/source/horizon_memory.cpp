#include "node/car/source/horizon_memory.h"

#include <spdlog/spdlog.h>

#include <sstream>

namespace sidelink::node {

HorizonMemory::HorizonMemory(std::filesystem::path file, media::HorizonFinder& finder)
    : note_(std::move(file), "the horizon", 5s), finder_(finder) {
  if (const std::optional<std::string> text = note_.read()) {
    media::HorizonRows rows;
    if (std::istringstream(*text) >> rows.top >> rows.bottom && -0.1 < rows.top && rows.top <= rows.bottom &&
        rows.bottom < 1.1)
      finder = media::HorizonFinder(rows);
    else
      spdlog::warn("{} is damaged, so the horizon is learnt again", note_.file().string());
  }
  kept_ = finder.rows();
}

void HorizonMemory::keep(Instant now) {
  const media::HorizonRows rows = finder_.rows();
  if (rows != kept_ && note_.write(fmt::format("{} {}\n", rows.top, rows.bottom), now)) kept_ = rows;
}

}  // namespace sidelink::node
