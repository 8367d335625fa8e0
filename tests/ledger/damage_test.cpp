// What sets a ledger file aside and what does not, and a start without room on the disk.
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <deque>

#include "ledger/open_store.h"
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
  Homes(size_t count, size_t damaged) : layout_(first_sites(count)) {
    for (size_t i = 0; i < count; ++i) {
      OpenStore store(folder(i));
      store.run({.kind = Kind::kCopy, .rows = rows});
      store.run({.kind = Kind::kRemember, .membership = change_membership({}, layout_).value()});
    }
    for (size_t i = 0; i < damaged; ++i) flip_a_total(folder(i) / "ledger.db");
    for (size_t i = 0; i < count; ++i)
      replicas.push_back(Replica::start(site(i), layout_, *stores.emplace_back(folder(i)), entropy_).value());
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
        const auto answer = replicas[i]->answer(
            {.layout = layout_.fingerprint(), .shard = rows[0].key.shard(), .want = Question::Want::kRows});
        ASSERT_TRUE(!answer || (!answer->rows.empty() && answer->rows.front() == rows.front()));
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
      EXPECT_EQ(rows_in(*homes.stores[i]), homes.rows);
    }
  }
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
    EXPECT_EQ(store->file_state(), FileState::kDamaged);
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
  change("ALTER TABLE entries RENAME TO other");
  OpenStore store(folder.path());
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

 private:
  static ssize_t read(int file, void* bytes, size_t count, off_t offset) {
    if (reads_until_failure-- != 0) return pread(file, bytes, count, offset);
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
