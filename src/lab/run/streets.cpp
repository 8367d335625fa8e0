#include "lab/run/streets.h"

#include "lab/run/cores.h"

namespace sidelink::lab::run {
namespace {

std::vector<uint32_t> convoys_here(const Scenario& scenario, const std::optional<MachinePart>& part) {
  std::vector<uint32_t> convoys;
  const std::vector<ConvoyRange> all = neighbourhoods(scenario);
  for (size_t i = 0; i < all.size(); ++i) {
    if (part && (!part->street || i % part->streets.size() != *part->street)) continue;
    for (uint32_t convoy = all[i].first; convoy < all[i].end(); ++convoy) convoys.push_back(convoy);
  }
  return convoys;
}

}  // namespace

Streets::Streets(node::EventLoop& loop, const Scenario& scenario, const RunSetup& run_setup,
                 const Options& options, std::function<void(const Result<>&)> on_change)
    : loop_(loop),
      scenario_(scenario),
      run_setup_(run_setup),
      options_(options),
      on_change_(std::move(on_change)),
      convoys_(convoys_here(scenario, options.part)) {}

Result<> Streets::launch() {
  if (convoys_.empty()) return {};
  auto shares = SharedMemory::create(scenario_.city.cells() * sizeof(SiteShare));
  if (!shares) return fail(shares.error());
  shares_.emplace(std::move(*shares));
  auto loads = SharedMemory::create(scenario_.city.cells() * sizeof(CellLoad));
  if (!loads) return fail(loads.error());
  loads_.emplace(std::move(*loads));
  for (const StreetPlan& plan :
       plan_streets(scenario_, convoys_, options_.seating, options_.streets, usable_cores().size())) {
    if (Result<> launched = launch(plan); !launched) return launched;
  }
  return options_.part ? open_exchange(*options_.part) : Result<>{};
}

Result<> Streets::launch(const StreetPlan& plan) {
  Street& street = streets_.emplace_back();
  // A street is named after its first convoy, so that no two machines' records have the same name.
  const std::string name = fmt::format("street-{}", plan.convoys.front());
  auto child = Child::start(
      loop_, {.name = name,
              .orders = {{"role", "street"},
                         {"run_setup", run_setup_},
                         {"name", name},
                         {"convoys", plan.convoys},
                         {"seating", plan.seating},
                         {"stall_ms", {options_.stall_ms.low, options_.stall_ms.high}}},
              .descriptors = {shares_->descriptor(), loads_->descriptor()},
              .on_message = [this, &street](const ControlMessage& message) { hear(street, message); },
              .on_end = on_change_});
  if (!child) {
    streets_.pop_back();
    return fail(child.error());
  }
  street.child = std::move(*child);
  return {};
}

Result<> Streets::open_exchange(const MachinePart& part) {
  std::vector<Address> peers = part.streets;
  const Address own = peers.at(*part.street);
  std::erase(peers, own);
  auto socket = node::UdpSocket::open({.bind = own});
  if (!socket) return fail("{}: {}", to_string(own), socket.error().message);
  exchange_.emplace(loop_, std::move(*socket), std::move(peers), scenario_.city, shares_->as<SiteShare>(),
                    loads_->as<CellLoad>(), clock_);
  return {};
}

void Streets::start(const RunClock& clock) {
  clock_ = clock;
  tell({{"do", "start"}, {"clock", clock}});
}

void Streets::tell(const ControlMessage& message) {
  for (Street& street : streets_) street.child->send(message);
}

void Streets::hear(Street& street, const ControlMessage& message) {
  if (message.at("is") == "figures") {
    street.counts = message.at("counts");
    street.lag_p99 = Duration(message.at("lag_p99").get<int64_t>());
  } else {
    street.ready = true;
    on_change_({});
  }
}

std::vector<CarId> Streets::cars() const {
  std::vector<CarId> cars;
  for (const uint32_t convoy : convoys_) {
    for (uint32_t position = 0; position < scenario_.groups[group_of(scenario_, convoy)].cars; ++position)
      cars.push_back(car_at(scenario_, convoy, position));
  }
  return cars;
}

bool Streets::ready() const { return std::ranges::all_of(streets_, &Street::ready); }

bool Streets::finished() const {
  return std::ranges::all_of(streets_, [](const Street& street) { return street.child->ended(); });
}

NamedCounts Streets::counts() const {
  NamedCounts sum;
  for (const Street& street : streets_) add_to(sum, street.counts);
  return sum;
}

Duration Streets::lag_p99() const {
  Duration worst{};
  for (const Street& street : streets_) worst = std::max(worst, street.lag_p99);
  return worst;
}

}  // namespace sidelink::lab::run
