// What sets a ledger file aside and what does not, and a start without room on the disk.
#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <deque>
#include <thread>

#include "lab/disk/faulty_disk.h"
#include "ledger/open_store.h"
#include "ledger/rows/stamps.h"
#include "ledger/sqlite/backup.h"
#include "ledger/sqlite/database.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;
using Kind = StoreJob::Kind;

const StoreJob kListAll{.kind = Kind::kList, .listing = {kEverything[0], Level::kEntry, SIZE_MAX}};

// Replicas on real files that all hold the same rows, some of them with a bit flipped.
class Homes {
 public:
  // The sites that are `added` start with the others, on empty disks.
  Homes(size_t count, size_t damaged, size_t added = 0) : layout_(first_sites(count + added)) {
    for (size_t i = 0; i < count; ++i) {
      OpenStore store(folder(i));
      store.run({.kind = Kind::kCopy, .rows = rows});
      store.run({.kind = Kind::kRemember,
                 .membership = {.sites = first_sites(count), .record = {.held = ~ShardSet()}}});
    }
    for (size_t i = 0; i < damaged; ++i) flip_a_total(folder(i) / "ledger.db");
    for (size_t i = 0; i < damaged && added > 0; ++i) overwrite(folder(i) / "ledger.db", 0, "not a database");
    for (size_t i = 0; i < count + added; ++i)
      replicas.push_back(
          Replica::start(site(i), Plan(layout_.sites()), *stores.emplace_back(folder(i)), entropy_).value());
  }

  fs::path folder(size_t i) const { return folder_ / std::to_string(i); }
  bool set_aside(size_t i) const { return fs::exists(folder(i) / "damaged-1.db"); }

  // No home ever answers with the flipped bit meanwhile.
  void run_until(const std::function<bool()>& done) {
    const auto deadline = std::chrono::steady_clock::now() + 120s;
    for (; !done(); now += 1ms) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      for (size_t i = 0; i < replicas.size(); ++i) {
        replicas[i]->tick(now);
        for (const Outgoing& message : replicas[i]->take_messages())
          replicas[raw(message.to)]->receive(site(i), message.bytes, now);
        const auto answer =
            replicas[i]->answer(addressed(replicas[i]->layout().epoch(rows[0].key.shard()),
                                          {.shard = rows[0].key.shard(), .want = Question::Want::kRows}));
        ASSERT_TRUE(!answer || answer->referral ||
                    (!answer->rows.empty() && answer->rows.front() == rows.front()));
      }
    }
  }

 private:
  const ScratchFolder folder_;
  const Layout layout_;
  SeededEntropy entropy_{1};

 public:
  const std::vector<Row> rows = some_rows(2000);
  Instant now;
  std::deque<OpenStore> stores;
  std::vector<std::unique_ptr<Replica>> replicas;
};

TEST(Damage, AFlippedBitIsNeverAnsweredAndTheFileIsRebuiltFromTheOthers) {
  for (const auto& [count, damaged] : {std::pair<size_t, size_t>{2, 1}, {5, 2}}) {
    Homes homes(count, damaged);
    for (size_t i = 0; i < damaged; ++i) {
      homes.run_until([&] { return homes.set_aside(i) && homes.replicas[i]->status().ready(); });
      std::vector<Row> rows = rows_in(*homes.stores[i]);
      std::erase_if(rows, [](const Row& row) { return is_beginning(row.key); });
      EXPECT_EQ(rows, homes.rows);
    }
  }
}

TEST(Damage, TwoFilesAreRebuiltWhileASiteIsAdded) {
  Homes homes(5, 2, 1);
  homes.run_until([&] {
    return std::ranges::all_of(homes.replicas, [](const auto& each) { return each->status().ready(); });
  });
  EXPECT_TRUE(homes.set_aside(0) && homes.set_aside(1));
}

// A home with a damaged file is such a source.
TEST(Damage, EveryPullFromASilentSourceEndsThoughOthersKeepStartingAgain) {
  MemoryDisk disk;
  MemoryStore store(disk);
  SeededEntropy entropy(1);
  Context context(site(0), Plan(first_sites(2)), store, entropy);
  const Roster roster(context, {});
  Puller puller(context, roster, 1);
  for (size_t shard = 0; shard < kShards; ++shard) puller.start(shard, site(1), {});
  ShardSet ended;
  for (context.now = {}; context.now < Instant{10s}; context.now += 1ms) {
    for (const PullResult& result : puller.take_results()) {
      ended.set(result.shard);
      puller.start(result.shard, site(1), {});
    }
    puller.tick();
  }
  EXPECT_EQ(ended.count(), kShards);
}

TEST(Damage, NoFileGoesWhileTooFewOthersAreSound) {
  for (const auto& [count, damaged] : {std::pair<size_t, size_t>{1, 1}, {3, 2}, {5, 3}, {5, 5}}) {
    Homes homes(count, damaged);
    for (size_t i = 0; i < damaged; ++i) EXPECT_FALSE(homes.stores[i].run(kListAll).ok);
    homes.run_until([&] { return homes.now > Instant{20s}; });
    for (size_t i = 0; i < count; ++i) {
      homes.stores[i].run({});
      EXPECT_FALSE(homes.set_aside(i)) << damaged << " of " << count;
    }
  }
}

TEST(Damage, AFileThatCannotBeOpenedStaysUntilItMayBeReplaced) {
  const std::array<std::function<void(const fs::path&)>, 3> damages = {
      [](const fs::path& file) { overwrite(file, 0, "not a database at all"); },
      [](const fs::path& file) { overwrite(file, 120, std::string(3900, 'x')); },
      [](const fs::path& file) { fs::resize_file(file, fs::file_size(file) / 2); }};
  for (const auto& damage : damages) {
    const ScratchFolder folder;
    OpenStore(folder.path()).run({.kind = Kind::kCopy, .rows = some_rows(2000)});
    damage(folder / "ledger.db");
    OpenStore store(folder.path());
    EXPECT_FALSE(store.run({.rows = some_rows(3)}).ok);
    EXPECT_TRUE(store->damaged());
    EXPECT_FALSE(fs::exists(folder / "damaged-1.db"));
    store->replace_damaged_file();
    EXPECT_TRUE(store.run({.rows = some_rows(3)}).ok);
    EXPECT_TRUE(fs::exists(folder / "damaged-1.db"));
    EXPECT_EQ(rows_in(*store), some_rows(3));
  }
}

TEST(Damage, AStatementThatFailsIsNoDamage) {
  const ScratchFolder folder;
  OpenStore(folder.path()).run({.kind = Kind::kCopy, .rows = some_rows(100)});
  const auto change = [&](const char* sql) {
    Database(folder / "ledger.db", Database::Access::kWrite, {}).execute(sql);
  };
  OpenStore store(folder.path());
  change("ALTER TABLE entries RENAME TO other");
  EXPECT_FALSE(store.run(kListAll).ok);
  EXPECT_FALSE(store->scan(kEverything, [](const Row&) {}));
  change("ALTER TABLE other RENAME TO entries");
  EXPECT_EQ(store.run(kListAll).page.rows, some_rows(100));
  EXPECT_EQ(store->generation(), 0);
}

// Stands in for the system call under SQLite, for as long as it lives.
class FailingRead {
 public:
  FailingRead() {
    for (const char* name : {"pread", "pread64"}) {
      if (vfs_->xGetSystemCall(vfs_, name) != nullptr)
        vfs_->xSetSystemCall(vfs_, name, reinterpret_cast<sqlite3_syscall_ptr>(&read));
    }
  }
  ~FailingRead() { vfs_->xSetSystemCall(vfs_, nullptr, nullptr); }

  static inline std::atomic<int> reads_until_failure = -1;
  static inline std::atomic<bool> all_fail = false;

 private:
  static ssize_t read(int file, void* bytes, size_t count, off_t offset) {
    if (reads_until_failure-- != 0 && !all_fail) return pread(file, bytes, count, offset);
    errno = EIO;
    return -1;
  }

  sqlite3_vfs* vfs_ = sqlite3_vfs_find(nullptr);
};

TEST(Damage, OneFailedReadIsNoDamageWhicheverItIs) {
  const ScratchFolder folder;
  OpenStore(folder.path()).run({.kind = Kind::kCopy, .rows = some_rows(300)});
  const FailingRead failing;
  for (int read = 0; read < 25; ++read) {
    FailingRead::reads_until_failure = read;
    OpenStore store(folder.path());
    store.run(kListAll);
    (void)store->scan(kEverything, [](const Row&) {});
    ASSERT_TRUE(FailingRead::reads_until_failure.exchange(-1) < 0 || read > 10);
    EXPECT_EQ(store.run(kListAll).page.rows, some_rows(300)) << read;
    EXPECT_EQ(store->generation(), 0) << read;
  }
}

bool eventually(const std::function<bool()>& done) {
  const auto deadline = std::chrono::steady_clock::now() + 120s;
  while (std::chrono::steady_clock::now() < deadline) {
    if (done()) return true;
  }
  return false;
}

const Membership kHolding{.sites = first_sites(3), .record = {.held = ~ShardSet()}};

void fill(const fs::path& folder) {
  OpenStore store(folder);
  store.run({.kind = Kind::kCopy, .rows = some_rows(300)});
  store.run({.kind = Kind::kRemember, .membership = kHolding});
}

TEST(Damage, ReadsThatFailForAMomentAreNoDamage) {
  const ScratchFolder folder;
  fill(folder.path());
  const FailingRead failing;
  OpenStore store(folder.path());
  FailingRead::all_fail = true;
  for (int i = 0; i < 5; ++i) {
    EXPECT_FALSE(store.run(kListAll).ok);
    EXPECT_FALSE(store->scan(kEverything, [](const Row&) {}));
  }
  FailingRead::all_fail = false;
  EXPECT_EQ(store.run(kListAll).page.rows, some_rows(300));
  EXPECT_EQ(store->generation(), 0);
}

TEST(Damage, AFileWhoseReadsFailForLongIsGivenUpAndTakenBackOnceItReads) {
  const ScratchFolder folder;
  fill(folder.path());
  const FailingRead failing;
  FailingRead::all_fail = true;
  OpenStore store(folder.path(), {}, 400ms);
  EXPECT_TRUE(eventually([&] { return !store.run(kListAll).ok && store->damaged(); }));
  const uint64_t generation = store->generation();
  FailingRead::all_fail = false;
  ASSERT_TRUE(eventually([&] { return store.run(kListAll).ok; }));
  EXPECT_GT(store->generation(), generation);
  EXPECT_EQ(store->membership(), kHolding);
  EXPECT_EQ(rows_in(*store), some_rows(300));
}

TEST(Damage, NoFlippedBitInTheHeaderOrAColumnsNameLeavesAFileThatIsNeitherUsedNorDamaged) {
  const ScratchFolder folder;
  fill(folder / "sound");
  const std::string content = read_file(folder / "sound/ledger.db").value();
  for (const size_t place :
       {size_t{18}, size_t{19}, size_t{47}, size_t{61}, size_t{63}, content.find("log (id") + 5}) {
    for (int bit = 0; bit < 8; ++bit) {
      const fs::path copy = folder / fmt::format("{}-{}", place, bit);
      fs::copy(folder / "sound", copy);
      overwrite(copy / "ledger.db", place, {static_cast<char>(content[place] ^ 1 << bit)});
      OpenStore store(copy);
      EXPECT_TRUE(store.run({.rows = some_rows(3)}).ok || store->damaged())
          << "byte " << place << ", bit " << bit;
    }
  }
}

TEST(Damage, AFileThatWasSetAsideLongAgoSaysNothingOfThePresentOne) {
  const ScratchFolder folder;
  fill(folder.path());
  std::ofstream(folder / "damaged-1.db") << "old";
  OpenStore store(folder.path());
  SeededEntropy entropy(1);
  const auto replica = Replica::start(site(0), Plan(first_sites(3)), *store, entropy).value();
  replica->receive(site(1), encode(Message{0, Incarnation{1}, Hello{}}), {});
  const Hello reply = std::get<Hello>(decode(replica->take_messages().at(0).bytes).value().body);
  EXPECT_TRUE(reply.more.value().claim.held.all());
}

TEST(Damage, AFileThatIsPutBackOrDeletedUnderItsStoreAnswersNothingAndIsOpenedAsOneThatHoldsNothing) {
  for (const bool deleted : {false, true}) {
    const ScratchFolder folder;
    const fs::path data = folder / "data";
    fill(data);
    OpenStore store(data);
    ASSERT_TRUE(store.run({.rows = some_rows(3)}).ok);
    if (deleted) {
      fs::remove_all(data);
    } else {
      // Overwriting the files from this process would drop SQLite's locks, so only the count is put back.
      Database(data / "ledger.db", Database::Access::kWrite, {})
          .execute("DELETE FROM membership WHERE id = 3");
    }
    EXPECT_TRUE(!store->scan(kEverything, [](const Row&) {}) || store->generation() > 0);
    EXPECT_TRUE(!store.run({.rows = some_rows(4)}).ok || store->generation() > 0);
    ASSERT_TRUE(eventually([&] { return store.run({.rows = some_rows(4)}).ok; }));
    EXPECT_GT(store->generation(), 0);
    EXPECT_EQ(store->membership().record.held, ShardSet());
    EXPECT_TRUE(fs::exists(data / "ledger.db"));
  }
}

TEST(Damage, AStoreWithARelativePathOutlivesItsWorkingFolder) {
  const ScratchFolder folder;
  const fs::path before = fs::current_path();
  fs::create_directory(folder / "working");
  fs::current_path(folder / "working");
  OpenStore store("../data");
  store.run({.rows = some_rows(3)});
  fs::remove(folder / "working");
  EXPECT_EQ(rows_in(*store), some_rows(3));
  fs::current_path(before);
}

TEST(SlowDisk, OneThatHangsSaysSoAndKeepsNoQueryWaiting) {
  const ScratchFolder folder;
  lab::FaultyDisk disk;
  OpenStore store(folder.path(), disk.vfs(), 200ms);
  store.run({.rows = some_rows(3)});
  disk.set_sync_extra(3s);
  EXPECT_THAT(store->save(some_rows(4)).error().message, testing::HasSubstr("is stuck"));
  disk.set_sync_extra({});
  EXPECT_TRUE(eventually([&] { return store.run({}).ok && store->timely(); }));
}

TEST(SlowDisk, QueriesThatAlwaysOverlapDoNotLetTheLogGrowWithoutBound) {
  const ScratchFolder folder;
  OpenStore store(folder.path());
  store.run({.kind = Kind::kCopy, .rows = some_rows(1)});
  // Each reader stays in its snapshot for two writes, and the two take turns.
  std::atomic<uint64_t> writes = 0;
  const auto read_on = [&](const std::stop_token& stop, uint64_t turn) {
    const std::array range{branch(some_rows(1)[0].key, Level::kEntry)};
    while (!stop.stop_requested()) {
      (void)store->scan(range, [&](const Row&) {
        const uint64_t until = ((writes + turn) / 4 + 1) * 4 - turn;
        while (writes < until && !stop.stop_requested()) std::this_thread::sleep_for(1ms);
      });
    }
  };
  std::jthread one(read_on, 0);
  const std::jthread other(read_on, 2);
  // The other can be waiting for a new log, and that for the first one's snapshot.
  const absl::Cleanup stop_one_first = [&] { one.request_stop(); };
  uintmax_t largest = 0;
  for (; writes < 100; ++writes) {
    std::vector<Row> rows(4000, {.up = writes + 1, .payload = Bytes(kRowPayloadBytesMax, 1)});
    for (uint32_t i = 0; i < rows.size(); ++i)
      rows[i].key = to_key({.car = CarId{1}, .writer = WriterId{i}}, Section::kDetails);
    ASSERT_TRUE(store.run({.kind = Kind::kCopy, .rows = std::move(rows)}).ok);
    largest = std::max(largest, fs::file_size(folder / "ledger.db-wal"));
  }
  EXPECT_LT(largest, 120 << 20);
}

TEST(FullDisk, AFileThatCouldNotBeMadeIsNotDamaged) {
  const ScratchFolder folder;
  lab::FaultyDisk disk;
  disk.set_full(true);
  OpenStore store(folder.path(), disk.vfs());
  EXPECT_FALSE(store->scan(kEverything, [](const Row&) {}));
  disk.set_full(false);
  EXPECT_TRUE(store.run({.rows = some_rows(5)}).ok);
  EXPECT_EQ(store->generation(), 0);
}

TEST(FullDisk, ABackupThatOtherThreadsFillFailsAndLeavesNoPartialFileEvenOfADeadRun) {
  const ScratchFolder folder;
  std::ofstream(folder / "day.db.partial-99999999") << "of a run that was killed";
  const auto read = [](const RowSink& take) {
    Result<> taken;
    std::jthread([&] {
      for (uint32_t car = 0; taken && car < 1000; ++car) {
        std::vector<Row> rows(1000, {.up = 1, .payload = Bytes(kRowPayloadBytesMax, 1)});
        for (uint32_t i = 0; i < rows.size(); ++i)
          rows[i].key = to_key({.car = CarId{car}, .writer = WriterId{i}}, Section::kDetails);
        taken = take(rows);
      }
    }).join();
    EXPECT_FALSE(taken);
    return taken;
  };
  rlimit room{};
  getrlimit(RLIMIT_FSIZE, &room);
  const rlimit little{1 << 20, room.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &little);
  const bool written = write_backup(folder / "day.db", read).has_value();
  setrlimit(RLIMIT_FSIZE, &room);
  EXPECT_FALSE(written);
  EXPECT_TRUE(fs::is_empty(folder.path()));
}

TEST(FullDisk, AfterACleanStopItStillOpensKnowsItsSitesAndSavesOnceThereIsRoom) {
  const ScratchFolder folder;
  const Membership membership{first_sites(3)};
  OpenStore(folder.path()).run({.kind = Kind::kRemember, .membership = membership});
  rlimit room{};
  getrlimit(RLIMIT_FSIZE, &room);
  const rlimit none{0, room.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &none);
  OpenStore store(folder.path());
  const bool saved_while_full = store.run({.rows = some_rows(5, 9)}).ok;
  setrlimit(RLIMIT_FSIZE, &room);
  EXPECT_FALSE(saved_while_full);
  EXPECT_EQ(store->membership(), membership);
  EXPECT_TRUE(store.run({.rows = some_rows(5)}).ok);
  EXPECT_EQ(rows_in(*store), some_rows(5));
  EXPECT_EQ(store->generation(), 0);
}

}  // namespace
}  // namespace sidelink::ledger
