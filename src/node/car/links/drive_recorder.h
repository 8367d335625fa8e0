// Records a drive: taps a car's two ports, and appends its traces to files in one folder.
#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "car/common/output.h"
#include "node/car/links/traces.h"
#include "node/io/port.h"

namespace sidelink::node {

// A port that shows its traffic to an onlooker.
class TappedPort final : public Port {
 public:
  using Tap = std::function<void(ByteView datagram, Instant at)>;

  TappedPort(Port& inner, Tap received, Tap sent)
      : inner_(inner), received_(std::move(received)), sent_(std::move(sent)) {}

  Batch receive() override;
  void send(const Address& to, ByteView bytes, Instant send_by) override;
  bool send_billed(const Address& to, ByteView bytes, Instant send_by, uint64_t ticket) override;
  int descriptor() const override { return inner_.descriptor(); }
  void flush() override { inner_.flush(); }
  std::span<const size_t> unsent() const override { return inner_.unsent(); }
  size_t queued_bytes() const override { return inner_.queued_bytes(); }
  bool keeps_back() const override { return inner_.keeps_back(); }
  void take_fates(std::vector<Fate>& out) override { inner_.take_fates(out); }
  Unaired take_unaired() override { return inner_.take_unaired(); }
  Bearers bearers() const override { return inner_.bearers(); }
  void look_at_network() override { inner_.look_at_network(); }
  bool is_up() override { return inner_.is_up(); }
  PortCounters counters() const override { return inner_.counters(); }

 private:
  Port& inner_;
  Tap received_;
  Tap sent_;
};

// Text for the ends of files.
using FileAdditions = std::map<std::filesystem::path, std::string>;
Result<> append_to_files(const FileAdditions& additions);

// Traces must leave a disk some room for the car's state and the driver's record.
bool has_room_for_traces(const std::filesystem::space_info& disk);

class DriveRecorder {
 public:
  DriveRecorder(const std::filesystem::path& folder, WallTime wall, double radio_mbps, Port& direct,
                Port& cellular);

  Port& direct() { return direct_; }
  Port& cellular() { return cellular_; }

  // Follows these streams from now on, ends the traces of those whose cars are not listed or have begun
  // another stream, and gives what there is to write.
  FileAdditions collect(const std::map<CarId, std::optional<StreamId>>& watched);

 private:
  struct Followed {
    CarId car;
    std::filesystem::path path;
    DirectTrace trace;
  };

  void on_direct(ByteView datagram);

  std::string stem_;
  Duration packet_time_;
  size_t streams_seen_ = 0;
  std::map<StreamId, Followed> followed_;
  CellularTrace delays_;
  TappedPort direct_;
  TappedPort cellular_;
};

}  // namespace sidelink::node
