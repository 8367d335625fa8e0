#include "node/relay/workers.h"

#include <spdlog/spdlog.h>

#include "node/io/busy.h"
#include "node/relay/steering.h"
#include "relay/commons.h"

namespace sidelink::node {
namespace {

constexpr Duration kSurveyWaitMax = 100ms;  // a worker that takes longer is shown as it last was
constexpr Duration kStartPatience = 2s;
constexpr Duration kReopenEvery = 200ms;
constexpr Duration kProdEvery = 1s;

}  // namespace

Result<std::unique_ptr<Workers>> Workers::open(const Clock& clock, UdpSocket& socket, size_t count,
                                               OpenDatapaths open_datapaths, const PortFilters& filters) {
  std::unique_ptr<Workers> workers(new Workers(clock, socket, count));
  workers->open_datapaths_ = open_datapaths;
  workers->filters_ = filters;
  return workers->open_sockets(kStartPatience).map([&] { return std::move(workers); });
}

// One may be passing a datagram to another.
Workers::~Workers() {
  for (const auto& worker : workers_) worker->finish();
}

Result<> Workers::open_sockets(Duration patience) {
  datapaths_.clear();
  return open_datapaths_(socket_, saved_.size(), patience).map([&](auto opened) {
    datapaths_ = std::move(opened);
    bindings_ = socket_.bindings();
  });
}

relay::Config Workers::share(relay::Config& config) {
  config.commons =
      std::make_shared<relay::Commons>(std::exchange(config.undated_answered, {}), SystemEntropy().next());
  relay::Config theirs = config;
  config.credentials = nullptr;
  return theirs;
}

void Workers::start(relay::Config config, ledger::RelayWithLedger& core, Pump& pump,
                    const std::function<void()>& on_mail) {
  const size_t count = saved_.size();
  outbox_ = &core.outbox();
  core.pass_saved_to(
      [this, count](ledger::Ticket ticket) { saved_[ticket % count].push_back(ticket / count); });
  pump.pass_on([this](const Arrival& arrival) { return pass_on(arrival, std::nullopt); });
  for (auto& each : lags_after_) each = kNever;
  config.cache_bytes_max /= count;
  for (size_t index = 0; index < count; ++index) {
    config.worker = {index, count};
    Worker::Hooks hooks{
        [this, index](const Arrival& arrival) { return pass_on(arrival, index); },
        [this](CarId car, Instant now) { return now > lags_after_[ledger::shard_of(car)].load(); }, on_mail,
        filters_};
    workers_.push_back(
        std::make_unique<Worker>(clock_, config, std::move(datapaths_[index]), std::move(hooks)));
  }
  for (const auto& worker : workers_) worker->start();
}

// The kernel steers a run of datagrams that it has merged by the first, and cannot steer while sockets are
// opened.
bool Workers::pass_on(const Arrival& arrival, std::optional<size_t> reader) {
  const std::optional<size_t> owner = worker_of(arrival.bytes, workers_.size());
  if (owner && owner != reader) workers_[*owner]->take(arrival);
  return owner != reader;
}

void Workers::collect(Instant now) {
  drained_ = gave_their_last_ = true;
  for (size_t index = 0; index < workers_.size(); ++index) {
    auto submissions = workers_[index]->mail().use([&](Worker::Mail& mail) {
      drained_ = drained_ && mail.drained;
      gave_their_last_ = gave_their_last_ && mail.is_last;
      return std::exchange(mail.submissions, {});
    });
    for (relay::Submission& each : submissions) {
      if (each.ticket != 0) each.ticket = each.ticket * workers_.size() + index;
      outbox_->submit(std::move(each), now);
    }
  }
}

void Workers::inform() {
  for (size_t shard = 0; shard < ledger::kShards; ++shard) {
    if (const Instant after = outbox_->lags_after(shard); after != lags_after_[shard].load())
      lags_after_[shard].store(after, std::memory_order_relaxed);
  }
  for (size_t index = 0; index < workers_.size(); ++index)
    if (!saved_[index].empty()) workers_[index]->note_saved(std::exchange(saved_[index], {}));
  follow_interface();
  if (system_now() - prodded_at_ < kProdEvery) return;
  prodded_at_ = system_now();
  change([job = Busy::all().begin("a worker's turn")](relay::Relay&) {});  // for the watchdog
}

// Their old sockets would keep the first one off their link, should that get the name back.
void Workers::follow_interface() {
  if (bindings_ == socket_.bindings() && socket_.socket()) return;
  if (std::exchange(bindings_, 0) != 0) {
    datapaths_.clear();
    for (const auto& worker : workers_) worker->close_datapath();
  }
  if (!socket_.socket() || system_now() < reopen_at_) return;
  const Result<> before = std::exchange(have_sockets_, open_sockets(0us));
  if (!have_sockets_) {
    if (before) spdlog::error("its workers cannot serve cars: {}", have_sockets_.error().message);
    reopen_at_ = system_now() + kReopenEvery;
    return datapaths_.clear();
  }
  for (size_t index = 0; index < workers_.size(); ++index)
    workers_[index]->replace(std::move(datapaths_[index]));
}

void Workers::change(const std::function<void(relay::Relay&)>& work) {
  for (const auto& worker : workers_) worker->change(work);
}

void Workers::set_gate(const PauseGate& gate) {
  for (const auto& worker : workers_) worker->set_gate(gate);
}

void Workers::drain() {
  for (const auto& worker : workers_) worker->drain();
}

void Workers::end_intake() {
  for (const auto& worker : workers_) worker->end_intake();
}

void Workers::add_traffic(Traffic& all) const {
  for (const auto& worker : workers_)
    worker->mail().use([&](const Worker::Mail& mail) { all += mail.traffic; });
}

void Workers::take_old_version_senders(std::vector<Address>& all) {
  for (const auto& worker : workers_) {
    worker->mail().use([&](Worker::Mail& mail) {
      std::ranges::copy(std::exchange(mail.old_version_senders, {}), std::back_inserter(all));
    });
  }
}

relay::Load Workers::load() const {
  std::vector<std::future<void>> surveys(workers_.size());
  std::ranges::transform(workers_, surveys.begin(), &Worker::survey);
  const auto until = to_steady(system_now() + kSurveyWaitMax);
  relay::Load all;
  std::vector<CarId> cars;
  for (size_t index = 0; index < workers_.size(); ++index) {
    surveys[index].wait_until(until);
    workers_[index]->mail().use([&](const Worker::Mail& mail) {
      cars.insert(cars.end(), mail.cars.begin(), mail.cars.end());
      all.streams += mail.load.streams;
      all.cache_bytes += mail.load.cache_bytes;
      all.open_share = std::min(all.open_share, mail.load.open_share);
      all.room = std::min(all.room, mail.load.room);
    });
  }
  all.cars = relay::count_different(std::move(cars));
  return all;
}

}  // namespace sidelink::node
