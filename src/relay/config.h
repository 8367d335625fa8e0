// A relay's settings, and what it gives back to its driver.
#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/address.h"
#include "base/ledger_entry.h"
#include "base/tariff.h"
#include "wire/city.h"
#include "wire/credential_list.h"
#include "wire/slips.h"

namespace sidelink::relay {

inline constexpr size_t kLedgerMessageBytesMax = 1180;

// A relay remembers this many attaches that it has answered, and as many more of those without a date.
inline constexpr size_t kAnsweredMax = 200'000;

// About 2 GB of unsaved entries. Only a relay that can reach neither a majority nor its own disk gets there.
inline constexpr size_t kEntriesHeldMax = 8'000'000;

struct Commons;
class Spending;

struct Config {
  SiteId site{};
  wire::Identity identity;
  std::shared_ptr<const wire::City> city;
  std::shared_ptr<const wire::CredentialList> credentials;  // for renewing cars; may be null
  size_t overhead_bytes = kIpv4HeaderBytes;  // billed with each cellular datagram; see Tariff::of()
  size_t cars_max = 200'000;
  size_t cache_bytes_max = 64 << 20;
  std::vector<uint64_t>
      undated_answered;                  // the names that Relay::take_undated_answered() gave in earlier runs
  bool overload_control = true;          // off only to measure what it is worth
  std::optional<Duration> heal_after{};  // the ledger replaces a home that has been dead for so long
  Duration listen_for{};  // at the start, for relays that know of later homes. See Replica::listen_until()
  bool folder_copied = false;  // the ledger's folder is not the one in which it last caught up
  size_t entries_held_max = kEntriesHeldMax;

  // A relay with workers has a Relay for each, which serves some of the streams.
  struct Worker {
    size_t index = 0;
    size_t count = 1;
  };
  std::optional<Worker> worker;
  std::shared_ptr<Commons> commons;          // the same for all of them. A lone Relay makes its own
  uint32_t identity_number = 0;              // how often `identity` has been set since the start
  std::shared_ptr<const wire::Slips> slips;  // may be null
  std::shared_ptr<const Spending> spending;  // likewise
};

// A session, as its accounts know it.
struct Payer {
  CarId car{};
  uint32_t id = 0;         // 0 if it has ended, or was never begun
  uint64_t handshake = 0;  // its name, which is the same for every replay
  WriterId run{};          // the car's present one
};

// What a downlink costs if it leaves the relay.
struct Charge {
  Payer payer;
  StreamId stream{};  // on the day that it names
  uint64_t bytes = 0;
};

struct Send {
  Address to;
  SiteId peer = kNoSite;  // the relay that it goes to, if it is not for a car
  Bytes bytes;
  Instant send_by = kNever;  // read the clock just before sending, and drop the datagram if this has passed
  Instant arrived = kNever;  // of the datagram that caused it, if one did: for measuring the hold
  std::optional<Charge> charge;  // for Relay::note_left(), if it is for a car
};

// Entries to save. A car's report has a ticket: answer with Relay::on_ledger_saved() once it is safe, or
// never. The relay's own have none, and are not given again.
struct Submission {
  uint64_t ticket = 0;
  absl::InlinedVector<LedgerEntry, 1> entries;
  bool urgent = false;  // the answer to an attach waits for it
};

// Whether the ledger is failing to save that car's totals just now.
using LedgerLags = std::function<bool(CarId, Instant)>;

struct LedgerMessage {
  SiteId from{};
  Bytes bytes;
};

// The driver acts on these, and clears them, after tick().
struct Output {
  std::vector<Send> sends;
  std::vector<Submission> submissions;
  std::vector<LedgerMessage> ledger_messages;
  std::vector<std::function<void()>> key_checks;  // a worker's, to be run on another thread
};

struct Load {
  size_t cars = 0;
  size_t streams = 0;
  size_t cache_bytes = 0;
  double room = 1;        // in the cell: 1 is plenty, under a half limits everyday repairs
  double open_share = 1;  // of streams, which are not shed
};

}  // namespace sidelink::relay
