#include "node/camera/reports_memory.h"

#include <spdlog/spdlog.h>

#include <sstream>

namespace sidelink::node {

std::optional<ReportsMemory::Record> ReportsMemory::recall() const {
  const std::optional<std::string> text = note_.file().empty() ? std::nullopt : note_.read();
  if (!text) return std::nullopt;
  Record record;
  uint32_t amount_us = 0;
  media::SenderReport& first = record.first;
  if (!(std::istringstream(*text) >> first.ssrc >> first.wall >> first.timestamp >> amount_us >>
        record.explained)) {
    spdlog::warn("{} is damaged, so the camera's reports are taken as they are", note_.file().string());
    return std::nullopt;
  }
  record.amount = amount_us * 1us;
  return record;
}

void ReportsMemory::keep(const std::optional<Record>& record, Instant now) {
  if (!record || note_.file().empty()) return;
  const media::SenderReport& first = record->first;
  const Duration kept = first.wall == kept_.first.wall ? kept_.amount : 0us;
  if (std::chrono::abs(record->amount - kept) <= 1ms) return;
  if (note_.write(fmt::format("{} {} {} {} {:d}\n", first.ssrc, first.wall, first.timestamp,
                              record->amount / 1us, record->explained),
                  now))
    kept_ = *record;
}

}  // namespace sidelink::node
