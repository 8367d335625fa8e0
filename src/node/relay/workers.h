// A relay's workers, as the ledger's thread sees them. It carries their entries to the ledger, and its
// acknowledgements back.
#pragma once

#include "ledger/relay/relay_with_ledger.h"
#include "node/io/udp_socket.h"
#include "node/relay/worker.h"

namespace sidelink::node {

class Workers {
 public:
  // They share the port of `socket`, which must outlive them.
  static Result<std::unique_ptr<Workers>> open(const Clock& clock, UdpSocket& socket, size_t count,
                                               OpenDatapaths open_datapaths, const PortFilters& filters = {});
  ~Workers();

  // Gives the workers' config, and leaves that of the ledger's thread.
  static relay::Config share(relay::Config& config);
  // `on_mail` is called on their threads when collect() is due.
  void start(relay::Config config, ledger::RelayWithLedger& core, Pump& pump,
             const std::function<void()>& on_mail);

  void collect(Instant now);  // before the ledger's tick
  void inform();              // after it
  void follow_interface();    // which inform() does too

  void change(const std::function<void(relay::Relay&)>& work);  // soon, on each one's thread
  void set_gate(const PauseGate& gate);
  void drain();
  void end_intake();
  // Both are as of collect().
  bool drained() const { return drained_; }
  bool gave_their_last() const { return gave_their_last_; }

  const Result<>& have_sockets() const { return have_sockets_; }  // on the interface as it now is
  void add_traffic(Traffic& all) const;
  void take_old_version_senders(std::vector<Address>& all);
  relay::Load load() const;

 private:
  Workers(const Clock& clock, UdpSocket& socket, size_t count)
      : clock_(clock), socket_(socket), saved_(count) {}

  Result<> open_sockets(Duration patience);
  bool pass_on(const Arrival& arrival, std::optional<size_t> reader);

  const Clock& clock_;
  UdpSocket& socket_;
  OpenDatapaths open_datapaths_ = nullptr;
  PortFilters filters_;
  size_t bindings_ = 0;  // of that socket, when theirs were opened; 0 once they are closed
  Datapaths datapaths_;  // until the workers have them
  ledger::Outbox* outbox_ = nullptr;
  std::array<std::atomic<Instant>, ledger::kShards> lags_after_;
  std::vector<std::vector<uint64_t>> saved_;  // by worker
  Result<> have_sockets_;
  Instant reopen_at_ = kLongAgo;
  Instant prodded_at_ = kLongAgo;
  bool drained_ = false;
  bool gave_their_last_ = false;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace sidelink::node
