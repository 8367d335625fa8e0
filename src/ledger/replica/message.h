// What replicas say to each other. A message may be lost, repeated or late, but never forged: the relays'
// sessions vouch for the site that sent it.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "ledger/rows/store.h"

namespace sidelink::ledger {

inline constexpr size_t kMessageBytesMax = 1180;
inline constexpr size_t kPayloadBytesMax = kMessageBytesMax - 32;  // for rows, summaries or lives

struct Hello {
  Incarnation known{};    // the receiver's newest incarnation, as far as the sender knows
  bool watching = false;  // a receiver that does not greet the sender by itself is to reply
  ShardSet caught_up;
  bool deaf = false;  // the sender has not heard the receiver lately
  bool told = false;  // the sender has had the receiver's `last_heard`, and a restart would not undo that

  struct More {
    Claim claim;
    uint64_t commits = 0;  // none until the disk knows of this life's catch-up
    ShardSet begun;   // of the shards that the receiver has lost, those seen with a majority of their homes
    WallTime time{};  // for the relay, which compares clocks. The ledger makes nothing of it
    std::optional<Sighting> put_back_from{};  // of the receiver's earlier lives, if this one began with less
    DiskPosition last_heard{};                // from an earlier life of the receiver itself
  };
  std::optional<More> more{};  // only with `ledger`, and if Context::may_agree()
  // Once the sender has heard the receiver, and with the numbers of all the sender's epochs.
  struct Ledger {
    bool founded = false;  // its fingerprint is no mere guess from the city file
    bool all_met = false;  // some relay has found every site to agree with it
    uint32_t digest = 0;   // of its epochs
    ShardSet sealed{};     // of those that have caught up
    bool revived = false;  // `sealed` also has the shards of Context::revived
    bool split = false;    // see Roster::knows_of_a_split()
    bool disk_failing = false;
    bool has_handed_in = false;  // see Context::has_handed_in()
  };
  std::optional<Ledger> ledger{};
};

struct WriteId {
  uint64_t round = 0;
  uint16_t part = 0;
  bool repeat = false;
};

struct Write {
  WriteId id;
  Bytes packed;  // see packed_write.h
};

// In place of a vote: the write had numbers of keys that this home does not know.
struct Unread {
  WriteId id;
};

inline constexpr size_t kLifeBytes = sizeof(SiteId) + sizeof(Incarnation);
// Of a vote with one write. Each further write takes the room of a life.
inline constexpr size_t kLivesMax = (kPayloadBytesMax - kShards / 8) / kLifeBytes;

// The writes are synced here.
struct Vote {
  std::vector<WriteId> ids;
  ShardSet shards;                     // those of the writes for which the voter has caught up
  std::vector<SiteIncarnation> lives;  // the newest incarnations that it knows of those shards' other homes
};

inline constexpr uint8_t kPiecesMax = 64;

struct ListRequest {
  uint64_t id = 0;
  KeyRange range;  // within one shard
  Level level = Level::kDay;
  uint8_t pieces = 1;            // the most datagrams that the reply may have
  Duration live_for = kLiveFor;  // as a listing's, in whole seconds
};

// What the sender has seen of one shard.
using Testimony = std::vector<std::pair<SiteId, DiskPosition>>;

// One piece of a reply. See pieces.h.
struct ListReply {
  uint64_t id = 0;
  Level level = Level::kDay;
  bool caught_up = false;  // when the request came
  Page page;
  bool forgetful = false;  // the asker's incarnation is not on its disk, which may be full
  std::vector<SiteIncarnation>
      lives;  // at Level::kDay: the newest incarnations that it knows of the shard's homes
  std::optional<Testimony> testimony{};  // at Level::kDay
  std::optional<Promise> promise{};      // likewise, if its disk is sealed
  RowKey from{};                         // where its part of the range begins
  bool last = true;
  Duration held{};  // since the request came
};

// Epochs that the receiver seems to lack.
struct News {
  static constexpr size_t kEpochsMax = 9;  // of the largest, in one message
  std::vector<std::pair<Shard, Epoch>> epochs;
};

// One step of a move. It is repeated until it has been reported.
struct Order {
  enum class Step : uint8_t { kCopy, kSeal, kFill, kAccept, kTakeIn };

  Shard shard = 0;
  Step step = Step::kCopy;
  uint8_t survivors = 0;  // a bit for each home, if an operator lets these stand for a majority
  Promise promise{};      // that the home is to make. In a report, the one that it has
};

// The homes that may be sealed and read for it, and how many of them must be.
std::vector<SiteId> deciders_of(const Epoch& epoch, const Order& order);
size_t quorum_of(const Epoch& epoch, const Order& order);

struct Report {
  Order order;
  std::vector<SiteIncarnation> lives{};  // of the shard's homes
};

using Body = std::variant<Hello, Write, Vote, ListRequest, ListReply, News, Order, Report, Unread>;

// By shard, and without any that is in its first epoch.
using EpochNumbers = std::vector<std::pair<Shard, EpochNumber>>;
EpochNumber number_in(const EpochNumbers& numbers, Shard shard);
// The most that they add to a message.
constexpr size_t epoch_numbers_bytes(size_t count) { return kShards / 8 + 3 * count; }
inline constexpr EpochNumber kEpochMax = (1 << 21) - 1;  // so that each fits

struct Message {
  uint64_t layout = 0;  // the sender's fingerprint
  Incarnation incarnation{};
  Body body;
  EpochNumbers epochs{};  // the sender's, of the shards concerned
};

Bytes encode(const Message& message);
std::optional<Message> decode(ByteView bytes);

}  // namespace sidelink::ledger
