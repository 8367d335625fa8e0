// Keeps by how much a camera's sender reports understate, so that they hide no lag from the car's next run.
#pragma once

#include "media/rtp/understatement.h"
#include "node/io/kept_note.h"

namespace sidelink::node {

class ReportsMemory {
 public:
  using Record = media::Understatement::Record;

  explicit ReportsMemory(std::filesystem::path file)
      : note_(std::move(file), "the error of the camera's reports", 250ms) {}

  std::optional<Record> recall() const;
  // Call it often. It writes only a record that has changed by over a millisecond.
  void keep(const std::optional<Record>& record, Instant now);

 private:
  KeptNote note_;
  Record kept_;
};

}  // namespace sidelink::node
