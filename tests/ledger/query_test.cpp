// Queries: the billing rule, the merging of homes that differ, and the service that carries them.
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <thread>

#include "base/parallel.h"
#include "ledger/model_city.h"
#include "ledger/query/bill.h"
#include "ledger/query/read.h"
#include "ledger/query/sections.h"
#include "ledger/query/silent_sites.h"
#include "ledger/service/codec.h"
#include "ledger/service/query_client.h"
#include "ledger/service/query_server.h"
#include "ledger/whole_reads.h"
#include "wire/fleet.h"

namespace sidelink::ledger {
namespace {

using std::chrono::days;
using std::chrono::sys_days;
using testing::HasSubstr;

LedgerEntry written(Side side, uint64_t writer, size_t at, uint64_t up, uint64_t down) {
  LedgerEntry entry = entry_of(7, up, down);
  entry.key = {entry.key.car, entry.key.stream, site(at), side, WriterId{writer}};
  return entry;
}

std::vector<BillLine> bill_of(const std::vector<LedgerEntry>& entries, const Grouping& grouping) {
  std::vector<Row> rows(entries.size());
  std::ranges::transform(entries, rows.begin(), to_row);
  normalize(rows);
  Bill bill(grouping);
  for (const Row& row : rows) bill.add(row);
  return bill.take();
}

TEST(Bill, TakesTheLargerEndForEachSiteAndDirection) {
  const std::vector<BillLine> lines =
      bill_of({written(Side::kCar, 1, 0, 60, 10), written(Side::kCar, 2, 0, 40, 10),
               written(Side::kRelay, 3, 0, 90, 25), written(Side::kCar, 1, 1, 5, 0),
               written(Side::kRelay, 4, 1, 7, 50'000)},
              {.site = false});
  ASSERT_EQ(lines.size(), 1);
  EXPECT_EQ(lines[0].billed, (Traffic{100 + 7, 25 + 50'000}));
  EXPECT_EQ(lines[0].by_cars, (Traffic{105, 20}));
  EXPECT_EQ(lines[0].disputed, 1);
}

TEST(Bill, TakesNothingOffForUnbilledEntries) {
  const std::vector<BillLine> lines =
      bill_of({written(Side::kCar, 1, 0, 5, 10), written(Side::kRelay, 2, 0, 5, 100),
               written(Side::kUnbilled, 3, 0, 0, 30), written(Side::kUnbilled, 4, 0, 0, 20),
               written(Side::kCar, 1, 1, 5, 10), written(Side::kRelay, 5, 1, 5, 50'000),
               written(Side::kUnbilled, 6, 1, 0, 60'000), written(Side::kRelay, 7, 2, 5, 100)},
              {.site = true});
  ASSERT_EQ(lines.size(), 3);
  EXPECT_EQ(lines[0].billed, (Traffic{5, 100}));
  EXPECT_EQ(lines[1].billed, (Traffic{5, 50'000}));
  EXPECT_EQ(lines[1].by_relays, (Traffic{5, 50'000}));
  EXPECT_EQ(lines[1].disputed, 1);
  EXPECT_EQ(lines[2].billed, (Traffic{5, 100}));
}

TEST(Query, AnyMajorityOfDifferingHomesGivesTheBillOfTheirUnion) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SeededEntropy entropy(seed);
    const auto draw = [&](uint64_t bound) { return entropy.next() % bound; };
    const Layout layout(first_sites(7));
    const Filter filter{.day_first = sys_days{days{21'000 + draw(3)}},
                        .day_last = sys_days{days{21'040}},
                        .car = seed % 3 == 0 ? std::optional(CarId{3}) : std::nullopt,
                        .site = seed % 2 == 0 ? std::optional(site(1)) : std::nullopt};
    std::array<MemoryDisk, 7> disks;
    std::vector<LedgerEntry> wanted;
    for (int i = 0; i < 3000; ++i) {
      LedgerEntry entry =
          entry_of(draw(20), draw(1000), draw(1000), draw(2), 21'000 + static_cast<int>(draw(45)));
      entry.key.site = site(draw(2));
      entry.key.side = static_cast<Side>(draw(2));
      const size_t first = draw(5);
      for (size_t k = 0, copies = draw(4) == 0 ? 3 : 5; k < copies; ++k) {
        MemoryStore store(disks[raw(layout.homes(shard_of(entry.key.car))[(first + k) % 5])]);
        store.submit({.rows = {to_row(entry)}}, {});
        store.flush();
      }
      const sys_days day = day_of(entry.key.stream);
      if (day >= filter.day_first && day <= filter.day_last &&
          filter.car.value_or(entry.key.car) == entry.key.car &&
          filter.site.value_or(entry.key.site) == entry.key.site)
        wanted.push_back(entry);
    }
    ASSERT_FALSE(wanted.empty());
    const std::array down = {draw(7), draw(7)};
    const AskSite ask = [&](SiteId home, const Question& question) -> Result<Answer> {
      if (std::ranges::count(down, raw(home)) > 0) return fail("down");
      return decode_answer(encode(
          answer_from(MemoryStore(disks[raw(home)]), decode_question(encode(question)).value()).value()));
    };
    const Grouping grouping{draw(2) == 0, draw(2) == 0, draw(2) == 0, draw(2) == 0, draw(2) == 0};
    EXPECT_EQ(read_bill(layout, filter, grouping, ask, 1 + seed % 4).value(), bill_of(wanted, grouping))
        << seed;
  }
}

TEST(Formats, KeysRoundTripAndMangledMessagesAreRefusedOrReadSafely) {
  SeededEntropy entropy(1);
  size_t refused = 0;
  for (int i = 0; i < 20'000; ++i) {
    const EntryKey key{static_cast<CarId>(entropy.next() >> 32), StreamId{entropy.next()},
                       site(entropy.next() >> 48), static_cast<Side>(i % 2), WriterId{entropy.next()}};
    ASSERT_EQ(to_entry_key(to_key(key)), key);
    const Row row = to_row({key, entropy.next(), 1});
    WritePacker packer({}, 0);
    ASSERT_TRUE(packer.add(row, kPayloadBytesMax) && packer.add(row, kPayloadBytesMax));
    const std::array<Body, 5> bodies = {
        Hello{Incarnation{1}, true}, Write{{}, packer.take()}, Vote{{{}, {7, 3, true}}, ShardSet(i), {{}}},
        ListRequest{1, shard_range(3)},
        ListReply{.level = Level::kCar, .page = {.summaries = {{row.key, 5}}}}};
    Bytes bytes = encode(Message{1, {}, bodies[i % 5]});
    ASSERT_EQ(encode(decode(bytes).value()), bytes);
    bytes[entropy.next() % bytes.size()] = static_cast<uint8_t>(entropy.next());
    if (i % 3 == 0) bytes.resize(entropy.next() % bytes.size());
    const std::optional<Message> read = decode(bytes);
    const Write* write = read ? std::get_if<Write>(&read->body) : nullptr;
    refused += !read || (write != nullptr && !WriteUnpacker().unpack(write->packed, {}, {})) ? 1 : 0;
  }
  EXPECT_GT(refused, 5000);

  const std::string answer =
      encode(Answer{{{{}, {BillLine{}}}}, {to_row(entry_of(1, 2)), to_row(entry_of(2, 2))}});
  for (size_t size = 0; size < answer.size(); ++size)
    EXPECT_FALSE(decode_answer(answer.substr(0, size)).has_value());
}

class Service : public testing::Test {
 protected:
  Service() {
    model.run_for(100ms);
    const Ticket ticket = model.submit(site(0), {entry_of(1, 10, 5), entry_of(2, 20)});
    model.run_for(100ms);
    EXPECT_TRUE(model.saved(ticket));
    city.sites = wire::grid_sites(3);
    city.trust = fleet.trust();
    for (const uint32_t i : {0, 1, 2}) serve(i, fleet.issue(wire::Role::kRelay, i, entropy));
  }

  void serve(size_t i, const wire::Identity& identity, uint16_t port = 0) {
    const auto answer = [this, i](const Question& question) { return model.ask()(site(i), question); };
    servers[i] =
        QueryServer::start({loopback_address(port), identity, fleet.trust(), answer, [] { return "fine"; }})
            .value();
    city.sites[i].query = loopback_address(servers[i]->port());
  }

  std::unique_ptr<QueryServer> serve_in_place_of_first(
      std::function<Result<Answer>(const Question&)> answer) {
    auto server = QueryServer::start({loopback_address(0), fleet.issue(wire::Role::kRelay, 0, entropy),
                                      fleet.trust(), std::move(answer)})
                      .value();
    city.sites[0].query = loopback_address(server->port());
    return server;
  }

  Result<std::vector<BillLine>> total_for(const wire::Identity& identity) const {
    return QueryClient(city, identity).bill({}, {false, false, false, false});
  }

  SeededEntropy entropy{1};
  wire::Fleet fleet{entropy};
  wire::Identity operator_identity = fleet.issue(wire::Role::kOperator, 1, entropy);
  ModelCity model{3, 1};
  wire::City city;
  std::array<std::unique_ptr<QueryServer>, 3> servers;
};

TEST_F(Service, AnswersWithAMajorityAndOtherwiseSaysWhyNot) {
  EXPECT_EQ(QueryClient(city, operator_identity).status(site(1)).value(), "fine");
  servers[0].reset();
  EXPECT_EQ(total_for(operator_identity).value().at(0).billed, (Traffic{30, 5}));
  const QueryClient client(city, operator_identity);
  EXPECT_EQ(read_entries(client.layout(), {}, client.ask()).value().size(), 2);
  ASSERT_TRUE(model.start(site(1)).has_value());
  EXPECT_THAT(total_for(operator_identity).error().message,
              testing::AllOf(HasSubstr("cannot be sure"), HasSubstr("site 0: unreachable"),
                             HasSubstr("site 1: still catching up")));
}

TEST_F(Service, OneQueryOutlastsARestartOfEachRelayInTurn) {
  const QueryClient client(city, operator_identity);
  SilentSites silent;
  const AskSite ask = silent.asking_last(client.ask());
  for (const uint32_t i : {0, 1, 2}) {
    servers[i].reset();
    ASSERT_EQ(read_entries(client.layout(), {}, ask).map(std::ranges::size).value_or(0), 2) << i;
    serve(i, fleet.issue(wire::Role::kRelay, i, entropy), city.sites[i].query.port);
  }
}

TEST_F(Service, ARelayThatHangsIsNotWaitedForAtEachQuestion) {
  std::promise<void> release;
  std::atomic<int> asked = 0;
  const auto hang = [&, released = release.get_future().share()](const Question&) {
    ++asked;
    released.wait();
    return Answer{};
  };
  const auto server = serve_in_place_of_first(hang);
  const QueryClient client(city, operator_identity, 1s);
  const AskSite ask = client.ask();
  for (int i = 0; i < 3; ++i) EXPECT_FALSE(ask(site(0), {}));
  EXPECT_LE(asked, 1);
  release.set_value();
}

// Ends this process's accepted connections on that port without a word to their clients, as a machine that
// dies.
bool forget_connections(uint16_t port) {
  constexpr int kSocketsMax = 1024;
  const int on = 1;
  const sockaddr nowhere{AF_UNSPEC};
  bool forgot = false;
  for (int socket = 0; socket < kSocketsMax; ++socket) {
    sockaddr_in address{};
    socklen_t size = sizeof address;
    auto* name = reinterpret_cast<sockaddr*>(&address);
    forgot |= getsockname(socket, name, &size) == 0 && address.sin_port == htons(port) &&
              getpeername(socket, name, &size) == 0 &&
              setsockopt(socket, IPPROTO_TCP, TCP_REPAIR, &on, sizeof on) == 0 &&
              connect(socket, &nowhere, sizeof nowhere) == 0;
  }
  return forgot;
}

TEST_F(Service, AQuestionIsNotWaitedForOnceAStandbyHasItsRelaysAddress) {
  std::atomic<bool> forgot = false;
  const auto server = serve_in_place_of_first([&](const Question&) {
    std::this_thread::sleep_for(300ms);  // until the question has been acknowledged
    forgot = forget_connections(city.sites[0].query.port);
    return Answer{};
  });
  const QueryClient client(city, operator_identity, 40s);
  const auto began = std::chrono::steady_clock::now();
  const bool answered = client.ask()(site(0), {}).has_value();
  if (!forgot) GTEST_SKIP() << "it takes CAP_NET_ADMIN";
  EXPECT_FALSE(answered);
  EXPECT_LT(std::chrono::steady_clock::now() - began, 20s);
}

// Each read takes so long that the relay cuts its reply short after it.
TEST_F(Service, AWriteIsNotDoneOverAndOverBehindSlowReads) {
  std::array<std::atomic<int>, kShardThreads> writes{};
  const auto server = serve_in_place_of_first([&](const Question& question) {
    if (question.want == Question::Want::kWrite) {
      ++writes.at(question.shard);
    } else {
      std::this_thread::sleep_for(60ms);
    }
    return Answer{};
  });
  const QueryClient client(city, operator_identity);
  const AskSite ask = client.ask();
  EXPECT_TRUE(for_each_index(kShardThreads, kShardThreads, [&](size_t i) {
    const auto want = i % 6 == 0 ? Question::Want::kLines : Question::Want::kWrite;
    return ask(site(0), {.shard = static_cast<Shard>(i), .want = want}).map([](const Answer&) {});
  }));
  for (size_t i = 0; i < kShardThreads; ++i) EXPECT_EQ(writes[i], i % 6 == 0 ? 0 : 1) << i;
}

// Asked together, so some travel in one request.
TEST_F(Service, EachOfManyQuestionsGetsItsOwnAnswerOrRefusal) {
  const QueryClient client(city, operator_identity);
  const AskSite ask = client.ask();
  const uint64_t layout = client.layout().fingerprint();
  const auto in_words = [](const Result<Answer>& answer) {
    return answer ? encode(*answer) : answer.error().message;
  };
  EXPECT_TRUE(for_each_shard({}, kShardThreads, [&](Shard shard) {
    const Question question{shard % 3 == 0 ? layout + 1 : layout, shard};
    EXPECT_EQ(in_words(ask(site(0), question)), in_words(model.ask()(site(0), question)));
    return Result<>{};
  }));
}

TEST_F(Service, WritesThatWaitedForASlowDiskAreGivenToItTogether) {
  std::atomic<int> under_way = 0;
  std::atomic<bool> together = false;
  const auto slow = [&](const Question&) {
    if (++under_way > 1) together = true;
    for (int i = 0; i < 100 && !together; ++i) std::this_thread::sleep_for(1ms);
    --under_way;
    return Answer{};
  };
  const auto server = serve_in_place_of_first(slow);
  const QueryClient client(city, operator_identity);
  const AskSite ask = client.ask();
  EXPECT_TRUE(for_each_shard({}, kShardThreads, [&](Shard shard) {
    return ask(site(0), {.shard = shard, .want = Question::Want::kWrite}).map([](const Answer&) {});
  }));
  EXPECT_TRUE(together);
}

TEST_F(Service, AdmitsOnlyThisFleetsOperators) {
  wire::Identity borrowed = fleet.issue(wire::Role::kCar, 1, entropy);
  borrowed.credential = operator_identity.credential;  // without its secret key
  for (const wire::Identity& identity :
       {borrowed, fleet.issue(wire::Role::kCar, 1, entropy), fleet.issue(wire::Role::kRelay, 1, entropy),
        fleet.issue(wire::Role::kOperator, 2, entropy, WallTime{1000s}),
        wire::Fleet(entropy).issue(wire::Role::kOperator, 1, entropy)}) {
    EXPECT_FALSE(QueryClient(city, identity).status(site(0)).has_value());
  }
  EXPECT_TRUE(QueryClient(city, operator_identity).status(site(0)).has_value());
}

TEST_F(Service, ARevocationStopsAQueryThatIsUnderWay) {
  fleet.revoke(wire::Role::kOperator, 1);
  const QueryClient client(city, operator_identity);
  const Result<> read = read_sections(client.layout(), {}, client.ask(), [&](const std::vector<Row>&) {
    for (const auto& server : servers) server->set_trust(fleet.trust());
    return Result<>{};
  });
  ASSERT_FALSE(read.has_value());
  EXPECT_THAT(read.error().message, HasSubstr("credential"));
}

TEST_F(Service, ARelayWhoseCredentialHasLapsedIsNotCalledAStranger) {
  serve(0, fleet.issue(wire::Role::kRelay, 0, entropy, WallTime{1s}));
  EXPECT_THAT(QueryClient(city, operator_identity).status(site(0)).error().message, HasSubstr("has expired"));
}

TEST_F(Service, BelievesOnlyTheRelayThatTheCityNames) {
  serve(0, fleet.issue(wire::Role::kRelay, 1, entropy));
  serve(1, wire::Fleet(entropy).issue(wire::Role::kRelay, 1, entropy));
  serve(2, fleet.issue(wire::Role::kCar, 2, entropy));
  for (const SiteId id : first_sites(3))
    EXPECT_THAT(QueryClient(city, operator_identity).status(id).error().message,
                HasSubstr("other than this fleet's relay"));
  servers[0]->set_identity(fleet.issue(wire::Role::kRelay, 0, entropy));
  EXPECT_TRUE(QueryClient(city, operator_identity).status(site(0)).has_value());
}

}  // namespace
}  // namespace sidelink::ledger
