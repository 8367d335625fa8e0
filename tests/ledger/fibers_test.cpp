#include "ledger/query/fibers.h"

#include <gtest/gtest.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "ledger/query/aside.h"
#include "ledger/query/in_flight.h"

namespace sidelink::ledger {
namespace {

size_t count_threads() { return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}); }

std::vector<Aside<size_t>> begin_many(size_t count, const std::function<size_t(size_t)>& work) {
  std::vector<Aside<size_t>> begun;
  begun.reserve(count);
  for (size_t i = 0; i < count; ++i) begun.emplace_back(true, [work, i] { return work(i); });
  return begun;
}

TEST(Fibers, AThousandWaitAtOnceOnAFewThreads) {
  constexpr size_t kCount = 1000;
  std::thread([] {}).join();  // a sanitizer starts one of its own with the first
  const size_t before = count_threads();
  std::mutex mutex;
  Signal changed;
  size_t waiting = 0;
  std::vector<Aside<size_t>> begun = begin_many(kCount, [&](size_t i) {
    block_on([] { std::this_thread::sleep_for(1ms); });
    pause_for(1ms);
    std::unique_lock lock(mutex);
    if (++waiting == kCount) changed.notify_all();
    changed.wait(lock, [&] { return waiting == kCount; });
    return i;
  });
  for (size_t i = 0; i < kCount; ++i) EXPECT_EQ(begun[i].get(), i);
  EXPECT_LE(count_threads(), before + kFiberThreadsMax + kBlockingThreadsMax);
}

TEST(Fibers, ATurnAndABoundAreHeldWhileTheirHoldersWait) {
  Turn turn;
  InFlight bound(3);
  size_t turns = 0;
  std::atomic<size_t> inside = 0;
  const auto work = [&](size_t) {
    size_t together = 0;
    std::ignore = bound.hold_during(1, [&] {
      together = ++inside;
      const std::scoped_lock lock(turn);
      const size_t seen = turns;
      turns = Aside<size_t>(true, [&] { return seen + 1; }).get();
      --inside;
      return Result<>();
    });
    return together;
  };
  std::vector<Aside<size_t>> begun = begin_many(200, work);
  EXPECT_LE(work(0), 3);  // on an ordinary thread
  for (Aside<size_t>& each : begun) EXPECT_LE(each.get(), 3);
  EXPECT_EQ(turns, 201);
}

TEST(Fibers, WhatIsThrownReachesWhoeverWantsTheResult) {
  Aside<bool> outer(true, [] {
    const Aside<bool> awaited_while_unwinding(true, [] { return pause_for(5ms), true; });
    block_on([] { throw std::length_error("too long"); });
    return true;
  });
  EXPECT_THROW(outer.get(), std::length_error);
}

}  // namespace
}  // namespace sidelink::ledger
