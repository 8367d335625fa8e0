// What a reader's key can and cannot do at relays that serve over TLS.
#include <gmock/gmock.h>
#include <httplib.h>

#include "ledger/billing/stamps_seen.h"
#include "ledger/model_city.h"
#include "ledger/query/day_lines.h"
#include "ledger/query/losses.h"
#include "ledger/query/packing.h"
#include "ledger/query/transfer.h"
#include "ledger/service/query_client.h"
#include "ledger/service/query_server.h"
#include "ledger/service/tls.h"
#include "ledger/service/uplink.h"
#include "ledger/service/voucher.h"
#include "support/scratch_folder.h"
#include "wire/fleet.h"

namespace sidelink::ledger {
namespace {

using testing::HasSubstr;
using wire::Role;

struct Reader : testing::Test {
  Reader() {
    city.sites = wire::grid_sites(3);
    city.trust = fleet.trust();
    for (const uint32_t i : {0, 1, 2}) serve(i);
  }

  void serve(uint32_t i) {
    servers[i] = QueryServer::start({.listen = loopback_address(0),
                                     .identity = fleet.issue(Role::kRelay, i, entropy),
                                     .trust = fleet.trust(),
                                     .answer = answer_of(i),
                                     .write_off = [](const WriteOff&) { return Result<>(); }})
                     .value();
    city.sites[i].query = loopback_address(servers[i]->port());
  }

  std::function<Result<Answer>(const Question&)> answer_of(size_t i) {
    return [this, i](const Question& question) -> Result<Answer> {
      const std::scoped_lock lock(mutex);
      MemoryStore store(disks[i]);
      if (question.content) return store.save_day(*question.content).map([] { return Answer{}; });
      if (question.want != Question::Want::kWrite) return answer_from(store, question);
      store.submit({.rows = question.rows}, {});
      store.flush();
      return Answer{};
    };
  }

  static Question write_of(const Row& row) {
    return {.shard = row.key.shard(), .want = Question::Want::kWrite, .rows = {row}};
  }
  void put(size_t i, const LedgerEntry& entry) { answer_of(i)(write_of(to_row(entry))).value(); }

  Traffic total_for(const wire::Identity& identity) const {
    return QueryClient(city, identity).bill({}, {false, false, false, false}).value().at(0).billed;
  }

  // As software that its holder has altered would ask.
  std::string post(const wire::Identity& identity, const char* path, const std::string& body) const {
    httplib::SSLClient http("127.0.0.1", servers[0]->port());
    http.enable_server_certificate_verification(false);
    Certificate(identity).show_on(*http.ssl_context());
    const httplib::Result response = http.Post(path, body, kBodyType);
    return response ? response->body : "no answer";
  }

  SeededEntropy entropy{1};
  wire::Fleet fleet{entropy};
  wire::Identity reader = fleet.issue(Role::kReader, 1, entropy);
  wire::Identity writer = fleet.issue(Role::kOperator, 1, entropy);
  wire::City city;
  std::mutex mutex;
  std::array<MemoryDisk, 3> disks;
  std::array<std::unique_ptr<QueryServer>, 3> servers;
};

TEST_F(Reader, ItsBillIsHeldByAMajoritySoThatNoLaterOneIsLower) {
  Traffic all;
  for (uint32_t car = 1; car <= 40; ++car) {
    const Traffic counted{10 + entropy.next() % 1000, 10 + entropy.next() % 1000};
    put(0, entry_of(car, counted.up, car % 2 == 0 ? counted.down : 1));
    if (car % 2 != 0) put(1, entry_of(car, 1, counted.down));
    all = {all.up + counted.up, all.down + counted.down};
  }
  servers[2].reset();
  EXPECT_EQ(total_for(reader), all);
  servers[0].reset();
  serve(2);
  EXPECT_EQ(total_for(writer), all);
}

TEST_F(Reader, OnlyAnOperatorPutsAFileAndAnotherRelayMayOnlyFetchIt) {
  std::vector<Row> entries;
  for (uint64_t stream = 1; stream <= 20'000; ++stream)
    entries.push_back(to_row(entry_of(1, entropy.next() >> 40, entropy.next() >> 40, stream << 8)));
  normalize(entries);
  const Shard shard = entries.front().key.shard();
  const Proposal statement{entries.front().key.day(), kFirstKeepingBallot};
  std::vector<Row> rows = pack(CarId{1}, statement.id(), entries);
  normalize(rows);
  const Bytes file = pack_day(shard, statement.id(), rows);
  ASSERT_GT(file.size(), 4 * Uplink().room()) << "so that it goes in pieces";
  const wire::Identity relay = fleet.issue(Role::kRelay, 1, entropy);
  const auto put_as = [&](const wire::Identity& identity, Bytes bytes) {
    const QueryClient client(city, identity);
    return put_file(client.layout(), shard, statement.id(), std::move(bytes), client.ask());
  };
  EXPECT_THAT(put_as(reader, file).error().message, HasSubstr(kOnlyReads));
  EXPECT_THAT(put_as(relay, file).error().message, HasSubstr("may only fetch"));
  Bytes altered = file;
  altered.back() ^= 1;
  EXPECT_THAT(put_as(writer, altered).error().message, HasSubstr("it is altered"));
  for (const MemoryDisk& disk : disks) EXPECT_TRUE(disk.totals.empty());
  ASSERT_TRUE(put_as(writer, file));

  const QueryClient as_writer(city, writer);
  ASSERT_TRUE(write_rows(as_writer.layout(), shard,
                         std::array{ballot_row(shard, statement.statement, CloseStage::kDecided, statement)},
                         as_writer.ask()));
  const QueryClient as_relay(city, relay);
  EXPECT_THAT(as_relay.bill().error().message, HasSubstr("may only fetch"));
  std::vector<StreamId> wanted{statement.id()};
  const FileSink take = [&](StreamId, const Bytes& bytes) { return bytes == file; };
  ASSERT_TRUE(try_homes(as_relay.layout(), shard, as_relay.ask(), [&](SiteId home, const AskSite& ask) {
    return get_files(home, shard, wanted, ask, take, 50'000);
  }));
  EXPECT_TRUE(wanted.empty());
}

// A relay allows a request 5 s, which is 40 kB at 64 kbit/s.
TEST_F(Reader, NoWriteIsTooLargeForASlowUplink) {
  std::vector<Row> rows;
  for (uint64_t stream = 1; stream <= 5000; ++stream)
    rows.push_back(to_row(entry_of(1, 10, 5, stream << 16)));
  normalize(rows);
  const QueryClient client(city, writer);
  const AskSite ask = client.ask();
  std::atomic<size_t> largest = 0;
  const AskSite measuring = [&](SiteId home, const Question& question) {
    largest = std::max<size_t>(largest, encode(question).size());
    return ask(home, question);
  };
  ASSERT_TRUE(write_rows(client.layout(), rows.front().key.shard(), rows, measuring));
  EXPECT_LE(largest, Uplink().room());
  EXPECT_LE(Uplink().room(), 30'000);
  EXPECT_EQ(total_for(writer), (Traffic{50'000, 25'000}));
}

TEST_F(Reader, CannotWriteWhatNoRelayHas) {
  for (const size_t i : {0, 1, 2}) put(i, entry_of(1, 10, 5));
  const Row raised = to_row(entry_of(1, 11, 5));
  const Shard shard = raised.key.shard();
  const QueryClient client(city, reader);
  for (const Row& row : {raised, Row{marked_key(shard, Section::kBallots, {}), 1},
                         Row{marked_key(shard, Section::kLosses, {}), 1}}) {
    EXPECT_THAT(write_rows(client.layout(), shard, std::array{row}, client.ask()).error().message,
                HasSubstr(kOnlyReads));
    const std::string write = encode(write_of(row));
    std::string batch;
    put_part(batch, write);
    EXPECT_THAT(post(reader, kBatchPath, batch), HasSubstr(kOnlyReads));
    EXPECT_THAT(post(reader, kVouchedPath, write), HasSubstr("no relay of this fleet vouches"));
  }
  EXPECT_EQ(client.write_off(site(0), {{site(1)}}).error().message, kOnlyReads);
  EXPECT_EQ(total_for(writer), (Traffic{10, 5}));

  const QueryClient allowed(city, writer);
  EXPECT_TRUE(allowed.write_off(site(0), {{site(1)}}));
  EXPECT_TRUE(write_rows(allowed.layout(), shard, std::array{raised}, allowed.ask()));
  EXPECT_EQ(total_for(reader), (Traffic{11, 5}));
}

TEST_F(Reader, RaisesNoStampButItsOwn) {
  const ScratchFolder folder;
  for (const wire::Identity& owner : {writer, fleet.issue(Role::kReader, 2, entropy), reader}) {
    const QueryClient client(city, owner);
    const bool reads = owner.credential.role == Role::kReader;
    StampsSeen seen =
        StampsSeen::load(folder / "stamps-seen", reads ? std::optional(owner.credential.id) : std::nullopt)
            .value();
    const StampsSeen::Look look = seen.look(client.layout(), 0, client.ask()).value();
    ASSERT_TRUE(seen.note(client.layout(), look, client.ask()));
    std::string batch;
    put_part(batch, encode(write_of({look.next_stamp.key, 1000})));
    EXPECT_EQ(post(reader, kBatchPath, batch).ends_with(kOnlyReads), owner.credential != reader.credential);
  }
}

TEST_F(Reader, NoneMayRaiseAnOperatorsStamp) {
  const ScratchFolder folder;
  const QueryClient client(city, writer);
  const AskSite ask = client.ask();
  for (int machine = 0; machine < 40; ++machine) {
    const StampsSeen seen = StampsSeen::load(folder / std::to_string(machine)).value();
    const Row stamp = seen.look(client.layout(), 0, ask).value().next_stamp;
    EXPECT_FALSE(is_open_to_reader(stamp_name(stamp.key) >> 16, write_of(stamp)));
  }
}

TEST_F(Reader, ACommandIsToldWhereAShardHasGone) {
  const Epoch moved = layout_of(city).epoch(0);
  servers[0] = QueryServer::start({.listen = loopback_address(0),
                                   .identity = fleet.issue(Role::kRelay, 0, entropy),
                                   .trust = fleet.trust(),
                                   .answer = [&](const Question&) { return Answer{.referral = moved}; }})
                   .value();
  city.sites[0].query = loopback_address(servers[0]->port());
  const Question question{.want = Question::Want::kDigests};
  const QueryClient ours(city, writer);
  EXPECT_EQ(ours.ask()(site(0), question).value().referral, moved);
}

TEST_F(Reader, AVoucherCountsOnlyAsARelayInForceMadeIt) {
  put(0, entry_of(1, 10, 5));
  const Question wanted = write_of(to_row(entry_of(1, 99, 99)));
  const std::string good = make_voucher(wanted, fleet.issue(Role::kRelay, 0, entropy), answer_of(0)).value();
  EXPECT_THAT(open_voucher(good, fleet.trust()).value().rows,
              testing::ElementsAre(to_row(entry_of(1, 10, 5))));
  for (size_t at = 0; at < good.size(); ++at) {
    std::string altered = good;
    altered[at] ^= 1;
    EXPECT_FALSE(open_voucher(altered, fleet.trust())) << at;
    EXPECT_FALSE(open_voucher(good.substr(0, at), fleet.trust())) << at;
  }
  EXPECT_FALSE(open_voucher(make_voucher(wanted, reader, answer_of(0)).value(), fleet.trust()));
  fleet.revoke(Role::kRelay, 0);
  EXPECT_FALSE(open_voucher(good, fleet.trust()));
}

}  // namespace
}  // namespace sidelink::ledger
