#include "ledger/home.h"

#include <sched.h>

#include "ledger/sqlite/sqlite_store.h"
#include "node/io/clock.h"

namespace sidelink::bench {

Home::Home(Setup setup, node::UdpSocket& socket)
    : setup_(std::move(setup)), socket_(socket), thread_([this] { run(); }) {
  query_port_.wait(0);
}

Home::~Home() {
  loop_.stop();
  thread_.join();
}

Samples Home::take_samples() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(samples_, {});
}

void Home::run() {
  if (setup_.core >= 0) {  // the store's and the server's threads inherit it
    cpu_set_t cores{};
    CPU_SET(setup_.core, &cores);
    SIDELINK_ASSERT(sched_setaffinity(0, sizeof cores, &cores) == 0);
  }
  lab::FaultyDisk disk;
  disk.set_sync_extra(setup_.sync_extra);
  std::unique_ptr<ledger::Replica> replica;
  node::Task task(loop_, [&] { return cycle(*replica); });
  task.watch(socket_.descriptor());
  const auto wake = [&] { loop_.post([&] { task.wake(); }); };
  const auto store =
      ledger::open_sqlite_store({setup_.folder, setup_.sync_extra > 0ms ? disk.vfs() : "", wake}).value();
  SystemEntropy entropy;
  replica = ledger::Replica::start(setup_.site, ledger::Plan(setup_.city), *store, entropy).value();
  const auto answer = [&](const ledger::Question& question) { return replica->answer(question); };
  const auto server =
      ledger::QueryServer::start({loopback_address(0), setup_.identity, setup_.city.trust, answer}).value();
  while (!socket_.receive().drained) {
  }
  query_port_ = server->port();
  query_port_.notify_all();
  next_update_ = node::system_now();
  loop_.run();
}

// A car hands off every five seconds or so, and so begins new entries.
LedgerEntry Home::next_entry() {
  const uint64_t second = updates_ / (2 * setup_.cars.size());
  const CarId car = setup_.cars[updates_ / 2 % setup_.cars.size()];
  const uint64_t stay = (second + raw(car)) / 5;
  const StreamId stream =
      make_stream_id(setup_.today, mix(uint64_t{raw(car)} << 32 | (setup_.long_streams ? 0 : stay / 10)));
  const auto side = static_cast<Side>(updates_++ % 2);
  const uint64_t up = 8000 * (second + 1);
  const uint64_t down = 2000 * (second + 1);
  return {{car, stream, static_cast<SiteId>(stay % 60), side, WriterId{writer_}}, up, down};
}

Instant Home::cycle(ledger::Replica& replica) {
  const node::Batch batch = socket_.receive();
  const Instant now = node::system_now();
  const std::scoped_lock lock(mutex_);
  for (const node::Arrival& arrival : batch.arrivals) {
    if (arrival.bytes[0] == kProbe) {
      samples_.hold_ms.push_back(to_ms(now - arrival.at));
    } else {
      replica.receive(SiteId{arrival.bytes[0]}, arrival.bytes.subspan(1), now);
    }
  }
  // Timed from when each was due, so that a stall here counts against the acknowledgement.
  for (; next_update_ <= now; next_update_ += Duration(1s) / (2 * setup_.cars.size())) {
    const LedgerEntry entry = next_entry();
    submitted_[updates_] = next_update_;
    replica.submit(updates_, {&entry, 1});
  }
  replica.tick(now);
  for (auto& [to, bytes] : replica.take_messages()) {
    bytes.insert(bytes.begin(), static_cast<uint8_t>(raw(setup_.site)));
    socket_.send(setup_.city.find(to)->address, bytes);
  }
  socket_.flush();
  for (const ledger::Ticket ticket : replica.take_saved()) {
    if (const auto found = submitted_.extract(ticket))
      samples_.acknowledgement_ms.push_back(to_ms(now - found.mapped()));
  }
  // One that is never acknowledged must count too.
  for (; !submitted_.empty() && now - submitted_.begin()->second > 2s; submitted_.erase(submitted_.begin()))
    samples_.acknowledgement_ms.push_back(2000);
  if (!ready_) ready_ = replica.status().ready();
  return std::min(replica.next_wakeup(), std::max(next_update_, now + 1ms));
}

}  // namespace sidelink::bench
