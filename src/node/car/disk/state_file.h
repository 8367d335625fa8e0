// What a car keeps across restarts: ledger entries that no relay has acknowledged, and the revocations that
// it has learnt. It blocks on the disk, so it is never used from the video's thread.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/ledger_entry.h"
#include "base/result.h"
#include "node/car/disk/record_log.h"
#include "wire/keys.h"

namespace sidelink::node {

struct CarState {
  std::vector<LedgerEntry> entries;
  std::vector<Bytes> revocations;  // those after the city file's, in order
  size_t files_recovered = 0;      // how many of the files that could not be read at first it has taken in

  friend bool operator==(const CarState&, const CarState&) = default;
};

// Those in that folder's file, as far as it can be read. It changes nothing, and takes no lock.
std::vector<Bytes> stored_revocations(const std::filesystem::path& folder);

class StateFile {
 public:
  // Makes the folder and locks it. A folder that is in use, or that holds a newer release's file or another
  // car's entries, is an error. A faulty disk is none: saves then fail. A file that is read, and is not
  // whole, is set aside. One that cannot be read is kept under another name until it can, and so is
  // another fleet's until the car is back in that one. `fleet` is the root key.
  static Result<StateFile> open(const std::filesystem::path& folder, CarId car, const wire::PublicKey& fleet);

  std::filesystem::path folder() const { return path_.parent_path(); }
  const CarState& state() const { return state_; }  // as it was found. An entry may be there twice
  Result<> save(CarState state);                    // writes only if it differs

  // What can now be read of a file that could not before. That file stays until a state has been saved whose
  // `files_recovered` is as high as this one's.
  std::optional<CarState> recover();

 private:
  Result<> take_over();

  std::filesystem::path path_;
  CarId car_{};
  wire::PublicKey fleet_{};
  bool names_fleet_ = false;  // for certain, which a file of an earlier release does not
  Descriptor lock_;
  RecordLog log_;
  CarState state_;
  std::optional<CarState> saved_;  // none while the file at `path_` is not ours to replace
  std::vector<std::filesystem::path> unread_;
  std::vector<std::filesystem::path> recovered_;
};

}  // namespace sidelink::node
