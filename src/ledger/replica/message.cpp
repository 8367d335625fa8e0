#include "ledger/replica/message.h"

#include <bit>

namespace sidelink::ledger {
namespace {

constexpr uint8_t kVersion = 5;
constexpr uint8_t kHasEpochs = 128;   // in a message's kind
constexpr uint8_t kHasPromise = 128;  // in a reply's level

void put(ByteWriter& out, const WriteId& id) {
  out.put(id.round);
  out.put(static_cast<uint16_t>(id.part << 1 | (id.repeat ? 1 : 0)));
}

void get(ByteReader& in, WriteId& id) {
  id.round = in.get<uint64_t>();
  const auto rest = in.get<uint16_t>();
  id.part = rest >> 1;
  id.repeat = (rest & 1) != 0;
}

void check(ByteReader& in, Level& level) {
  if (level == Level::kDay || level == Level::kCar || level == Level::kStream || level == Level::kEntry)
    return;
  level = Level::kDay;
  in.reject();
}

void put(ByteWriter& out, std::span<const SiteIncarnation> lives) {
  for (const SiteIncarnation& known : lives) {
    out.put(known.site);
    out.put(known.incarnation);
  }
}

SiteIncarnation get_life(ByteReader& in) { return {in.get<SiteId>(), in.get<Incarnation>()}; }

// Of a hello.
constexpr uint8_t kDeaf = 1;
constexpr uint8_t kTold = 2;
constexpr uint8_t kHasLedger = 4;

// Of Hello::Ledger.
constexpr uint8_t kFounded = 1;
constexpr uint8_t kAllMet = 2;
constexpr uint8_t kHasSeals = 4;
constexpr uint8_t kRevived = 8;
constexpr uint8_t kSplit = 16;
constexpr uint8_t kCopied = 32;
constexpr uint8_t kDiskFailing = 64;
constexpr uint8_t kHasHandedIn = 128;

constexpr uint8_t kHasTestimony = 128;

void put(ByteWriter& out, const Hello& hello) {
  out.put(hello.known);
  out.put(static_cast<uint8_t>(hello.watching));
  put_shards(out, hello.caught_up);
  out.put(static_cast<uint8_t>((hello.deaf ? kDeaf : 0) | (hello.told ? kTold : 0) |
                               (hello.ledger ? kHasLedger : 0)));
  if (hello.ledger) {
    out.put(static_cast<uint8_t>(
        (hello.ledger->founded ? kFounded : 0) | (hello.ledger->all_met ? kAllMet : 0) |
        (hello.ledger->sealed.any() ? kHasSeals : 0) | (hello.ledger->revived ? kRevived : 0) |
        (hello.ledger->split ? kSplit : 0) | (hello.ledger->disk_failing ? kDiskFailing : 0) |
        (hello.ledger->has_handed_in ? kHasHandedIn : 0) |
        (hello.more && hello.more->claim.copied ? kCopied : 0)));
    out.put(hello.ledger->digest);
    if (hello.ledger->sealed.any()) put_shards(out, hello.ledger->sealed);
  }
  if (!hello.ledger || !hello.more) return;
  put_shards(out, hello.more->claim.held);
  put_position(out, hello.more->claim.at_start);
  put_shards(out, hello.more->claim.regained);
  put_shards(out, hello.more->claim.outdated);
  out.put(hello.more->commits);
  out.put_varint(std::clamp<int64_t>(hello.more->time.time_since_epoch().count(), 0, UINT32_MAX));
  put_position(out, hello.more->last_heard);
  const std::optional<Sighting>& earlier = hello.more->put_back_from;
  if (hello.more->begun.any() || earlier) put_shards(out, hello.more->begun);
  if (!earlier) return;
  put_position(out, earlier->position);
  put_shards(out, earlier->shards);
}

void get(ByteReader& in, Hello& hello) {
  hello = {in.get<Incarnation>(), in.get<uint8_t>() != 0, get_shards(in)};
  const auto flags = in.get<uint8_t>();
  uint8_t state = 0;
  if ((flags & kHasLedger) != 0) {
    state = in.get<uint8_t>();
    hello.ledger = {(state & kFounded) != 0, (state & kAllMet) != 0, in.get<uint32_t>()};
    if ((state & kHasSeals) != 0) hello.ledger->sealed = get_shards(in);
    hello.ledger->revived = (state & kRevived) != 0;
    hello.ledger->split = (state & kSplit) != 0;
    hello.ledger->disk_failing = (state & kDiskFailing) != 0;
    hello.ledger->has_handed_in = (state & kHasHandedIn) != 0;
  }
  hello.deaf = (flags & kDeaf) != 0;
  hello.told = (flags & kTold) != 0;
  if (!hello.ledger || in.remaining() == 0) return;
  hello.more = Hello::More{{get_shards(in), get_position(in), get_shards(in), (state & kCopied) != 0}};
  hello.more->claim.outdated = get_shards(in);
  hello.more->commits = in.get<uint64_t>();
  hello.more->time = WallTime{std::chrono::seconds(static_cast<uint32_t>(in.get_varint()))};
  hello.more->last_heard = get_position(in);
  if (in.remaining() > 0) hello.more->begun = get_shards(in);
  if (in.remaining() > 0) hello.more->put_back_from = {get_position(in), get_shards(in)};
}

void put(ByteWriter& out, const Testimony& testimony) {
  out.put(static_cast<uint8_t>(testimony.size()));
  for (const auto& [site, position] : testimony) {
    out.put(site);
    put_position(out, position);
  }
}

void get(ByteReader& in, Testimony& testimony) {
  for (auto count = in.get<uint8_t>(); count > 0; --count) {
    const auto site = in.get<SiteId>();
    testimony.emplace_back(site, get_position(in));
  }
}

void put(ByteWriter& out, const Write& write) {
  put(out, write.id);
  out.put_bytes(write.packed);
}

void get(ByteReader& in, Write& write) {
  get(in, write.id);
  const ByteView packed = in.get_bytes(in.remaining());
  write.packed.assign(packed.begin(), packed.end());
}

void put(ByteWriter& out, const Unread& unread) { put(out, unread.id); }
void get(ByteReader& in, Unread& unread) { get(in, unread.id); }

void put(ByteWriter& out, const Vote& vote) {
  out.put(static_cast<uint8_t>(vote.ids.size()));
  for (const WriteId& id : vote.ids) put(out, id);
  put_shards(out, vote.shards);
  put(out, vote.lives);
}

void get(ByteReader& in, Vote& vote) {
  vote.ids.resize(in.get<uint8_t>());
  for (WriteId& id : vote.ids) get(in, id);
  vote.shards = get_shards(in);
  while (in.remaining() > 0) vote.lives.push_back(get_life(in));
}

void put(ByteWriter& out, const ListRequest& request) {
  out.put(request.id);
  out.put(request.level);
  out.put(request.pieces);
  out.put(static_cast<uint8_t>(request.live_for / 1s));
  out.put_bytes(request.range.first.bytes);
  out.put_bytes(request.range.last.bytes);
}

void get(ByteReader& in, ListRequest& request) {
  request.id = in.get<uint64_t>();
  request.level = in.get<Level>();
  check(in, request.level);
  request.pieces = in.get<uint8_t>();
  if (request.pieces == 0 || request.pieces > kPiecesMax) in.reject();
  request.live_for = 1s * in.get<uint8_t>();
  request.range = {{in.get_array<kKeyBytes>()}, {in.get_array<kKeyBytes>()}};
  if (request.range.first.shard() != request.range.last.shard()) in.reject();
}

void put(ByteWriter& out, const ListReply& reply) {
  out.put(reply.id);
  out.put(static_cast<uint8_t>(raw(reply.level) | (reply.promise ? kHasPromise : 0)));
  out.put(static_cast<uint8_t>((reply.caught_up ? 1 : 0) | (reply.page.more ? 2 : 0) | (reply.last ? 4 : 0) |
                               (reply.forgetful ? 8 : 0) | reply.lives.size() << 4 |
                               (reply.testimony ? kHasTestimony : 0)));
  out.put_bytes(reply.from.bytes);
  out.put(static_cast<uint16_t>(std::clamp<int64_t>(reply.held / 1ms, 0, UINT16_MAX)));
  if (reply.promise) put_promise(out, *reply.promise);
  if (reply.level == Level::kDay) out.put(reply.page.days_swept);
  put(out, reply.lives);
  if (reply.testimony) put(out, *reply.testimony);
  out.put(static_cast<uint8_t>(reply.page.summaries.size()));
  RowKey before;
  for (const Summary& summary : reply.page.summaries) {
    put_key(out, summary.key, before, reply.level);
    out.put(summary.digest);
    before = summary.key;
  }
  put_rows(out, reply.page.rows);
}

void get(ByteReader& in, ListReply& reply) {
  reply.id = in.get<uint64_t>();
  const auto level = in.get<uint8_t>();
  reply.level = static_cast<Level>(level & ~kHasPromise);
  check(in, reply.level);
  const auto flags = in.get<uint8_t>();
  reply.caught_up = (flags & 1) != 0;
  reply.page.more = (flags & 2) != 0;
  reply.last = (flags & 4) != 0;
  reply.forgetful = (flags & 8) != 0;
  reply.from = {in.get_array<kKeyBytes>()};
  reply.held = std::chrono::milliseconds(in.get<uint16_t>());
  if ((level & kHasPromise) != 0) reply.promise = get_promise(in);
  if (reply.level == Level::kDay) reply.page.days_swept = in.get<uint16_t>();
  for (int lives = flags >> 4 & 7; lives > 0; --lives) reply.lives.push_back(get_life(in));
  if ((flags & kHasTestimony) != 0) get(in, reply.testimony.emplace());
  RowKey key;
  for (auto count = in.get<uint8_t>(); count > 0 && in.ok(); --count) {
    key = get_key(in, key, reply.level);
    reply.page.summaries.push_back({key, in.get<uint64_t>()});
  }
  reply.page.rows = get_rows(in);
  const bool empty = reply.level == Level::kEntry ? reply.page.rows.empty() : reply.page.summaries.empty();
  if ((reply.page.more && empty) || (!reply.last && !reply.page.more)) in.reject();
}

void put(ByteWriter& out, const News& news) {
  for (const auto& [shard, epoch] : news.epochs) {
    out.put(shard);
    put_epoch(out, epoch);
  }
}

void get(ByteReader& in, News& news) {
  while (in.remaining() > 0) {
    const auto shard = in.get<Shard>();
    const Epoch& epoch = news.epochs.emplace_back(shard, get_epoch(in)).second;
    if (epoch.homes.empty() || epoch.number == kUnknownEpoch || epoch.number > kEpochMax) in.reject();
  }
}

void put(ByteWriter& out, const Order& order) {
  out.put(order.shard);
  out.put(order.step);
  out.put(order.survivors);
  put_promise(out, order.promise);
}

void get(ByteReader& in, Order& order) {
  order = {in.get<Shard>(), in.get<Order::Step>(), in.get<uint8_t>(), get_promise(in)};
  if (order.step > Order::Step::kTakeIn) in.reject();
}

void put(ByteWriter& out, const Report& report) {
  put(out, report.order);
  put(out, report.lives);
}

void get(ByteReader& in, Report& report) {
  get(in, report.order);
  while (in.remaining() > 0) report.lives.push_back(get_life(in));
}

void put(ByteWriter& out, const EpochNumbers& numbers) {
  ShardSet shards;
  for (const auto& [shard, number] : numbers) shards.set(shard);
  put_shards(out, shards);
  for (const auto& [shard, number] : numbers) out.put_varint(number);
}

void get(ByteReader& in, EpochNumbers& numbers) {
  const ShardSet shards = get_shards(in);
  numbers.reserve(shards.count());
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (shards[shard]) numbers.emplace_back(shard, in.get_varint());
  }
}

template <size_t Index = 0>
void get_body(ByteReader& in, size_t kind, Body& body) {
  if constexpr (Index == std::variant_size_v<Body>) {
    in.reject();
  } else if (kind == Index) {
    get(in, body.emplace<Index>());
  } else {
    get_body<Index + 1>(in, kind, body);
  }
}

}  // namespace

std::vector<SiteId> deciders_of(const Epoch& epoch, const Order& order) {
  std::vector<SiteId> sites;
  for (size_t i = 0; i < epoch.homes.size(); ++i) {
    if (order.survivors == 0 || (order.survivors >> i & 1) != 0) sites.push_back(epoch.homes[i]);
  }
  return sites;
}

size_t quorum_of(const Epoch& epoch, const Order& order) {
  return order.survivors == 0 ? epoch.majority() : std::popcount(order.survivors);
}

EpochNumber number_in(const EpochNumbers& numbers, Shard shard) {
  const auto found = std::ranges::lower_bound(numbers, shard, {}, &EpochNumbers::value_type::first);
  return found != numbers.end() && found->first == shard ? found->second : kFirstEpoch;
}

Bytes encode(const Message& message) {
  Bytes bytes;
  bytes.reserve(std::holds_alternative<Write>(message.body) || std::holds_alternative<ListReply>(message.body)
                    ? kMessageBytesMax
                    : 256);
  ByteWriter out(bytes);
  out.put(kVersion);
  out.put(static_cast<uint8_t>(message.body.index() | (message.epochs.empty() ? 0 : kHasEpochs)));
  out.put(message.layout);
  out.put(message.incarnation);
  if (!message.epochs.empty()) put(out, message.epochs);
  std::visit([&](const auto& body) { put(out, body); }, message.body);
  SIDELINK_ASSERT(bytes.size() <= kMessageBytesMax);
  return bytes;
}

std::optional<Message> decode(ByteView bytes) {
  ByteReader in(bytes);
  if (bytes.size() > kMessageBytesMax || in.get<uint8_t>() != kVersion) return std::nullopt;
  const auto kind = in.get<uint8_t>();
  Message message{in.get<uint64_t>(), in.get<Incarnation>()};
  if ((kind & kHasEpochs) != 0) get(in, message.epochs);
  get_body(in, kind & ~kHasEpochs, message.body);
  if (!in.finished()) return std::nullopt;
  return message;
}

}  // namespace sidelink::ledger
