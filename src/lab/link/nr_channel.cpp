#include "lab/link/nr_channel.h"

#include <algorithm>

#include "base/frame.h"

namespace sidelink::lab {
namespace {

constexpr uint32_t kSafetyMcs = 11;
constexpr Duration kSafetyWindow = 50ms;
constexpr size_t kReservationsMax = 4;  // of one radio (TS 38.321, 5.22.1.3.1)

const double kControlMargin = from_decibels(0);  // an announcement is coded more strongly than its block
const double kBusy = from_decibels(-94);         // in a subchannel

}  // namespace

NrChannel::NrChannel(const NrSpec& spec, Propagation propagation, Dice dice)
    : pool_(spec),
      safety_pool_(spec, kSafetyMcs),
      keep_chance_(spec.keep_chance),
      lead_(std::max<int64_t>(1, from_ms(spec.lead_ms) / pool_.slot())),
      windows_{from_ms(spec.short_window_ms) / pool_.slot(), from_ms(spec.window_ms) / pool_.slot(),
               kSafetyWindow / pool_.slot()},
      propagation_(std::move(propagation)),
      fading_(dice.of("fading")),
      choices_(dice.of("choices")) {
  const Range lost_ms{spec.timing_lost_s.low * 1e3, spec.timing_lost_s.high * 1e3};
  for (uint32_t car = 0; car < propagation_.cars(); ++car)
    stations_.push_back({Timeline(dice.of("timing")[car], {spec.timing_lost_share, lost_ms, false}),
                         {},
                         NrSensing(spec.threshold_dbm)});
}

void NrChannel::offer(uint32_t from, RunTime at, size_t bytes, Category category) {
  Station& station = stations_[from];
  std::deque<Waiting>& queue = station.flows.at(category).queue;
  const int64_t slot = std::max({at / pool_.slot() + 1, slot_ + 1, queue.empty() ? 0 : queue.back().slot});
  queue.push_back({slot, bytes + NrPool::kHeaderBytes, {from, category}});
  station.due = std::min(station.due, slot);
  due_ = std::min(due_, slot);
}

// A period is whole milliseconds below 100, and whole hundreds from there on.
void NrChannel::reserve(uint32_t car, Category category, Duration period, size_t bytes) {
  Flow& flow = stations_[car].flows.at(category);
  flow.period = (period - period % (period < 100ms ? 1ms : 100ms)) / pool_.slot();
  flow.reserved_bytes = flow.period > 0 ? bytes : 0;
  for (Grant& grant : flow.grants) grant.period = 0;
}

// TS 38.321, 5.22.1.1: about a second's worth.
int64_t NrChannel::draw_uses(uint32_t car, int64_t period) {
  const auto scale = static_cast<int64_t>(std::ceil(100 / std::max(20.0, to_ms(period * pool_.slot()))));
  return 5 * scale + static_cast<int64_t>(draw(car).below(10 * scale + 1));
}

std::optional<NrResource> NrChannel::select(uint32_t car, uint32_t width, int64_t slot_last) {
  std::vector<int64_t> own;
  for (const Flow& flow : stations_[car].flows)
    for (const Grant& grant : flow.grants) own.push_back(grant.resource.slot);
  return stations_[car].sensing.select({slot_ + lead_, slot_last, width, pool_.subchannels(), own},
                                       draw(car));
}

void NrChannel::drop_until(Flow& flow, int64_t slot) {
  for (; !flow.queue.empty() && flow.queue.front().slot <= slot; flow.queue.pop_front()) {
    const Outcome& begun = flow.queue.front().outcome;
    outcomes_.push_back({begun.from, begun.category, now(), now(), true});
  }
}

// At the last moment, a grant that nobody has heard of gives way to any reservation (re-evaluation), and one
// that was announced gives way to a beacon's (pre-emption). So does one that has drifted into the slot of its
// own radio's beacon, since a radio sends one block at a time.
void NrChannel::check_grants(uint32_t car, Category category) {
  Station& station = stations_[car];
  std::erase_if(station.flows.at(category).grants, [&](const Grant& grant) {
    if (grant.resource.slot != slot_ + lead_) return false;
    if (category == kSafety) return !grant.announced && station.sensing.is_taken(grant.resource, false);
    const auto in_its_slot = [&](const Grant& own) { return own.resource.slot == grant.resource.slot; };
    return std::ranges::any_of(station.flows[kSafety].grants, in_its_slot) ||
           station.sensing.is_taken(grant.resource, grant.announced);
  });
}

// Plays the queue through the grants, and adds one for the first datagram that would miss its window.
void NrChannel::cover_queue(uint32_t car, Category category) {
  Flow& flow = stations_[car].flows.at(category);
  const int64_t window = windows_.at(category);
  // What has missed one window has another.
  const auto slot_last = [&](const Waiting& each) {
    return each.slot + window * (1 + (slot_ + lead_ - 1 - each.slot) / window);
  };
  const auto end = std::ranges::upper_bound(flow.queue, slot_, {}, &Waiting::slot);
  for (;;) {
    std::ranges::sort(flow.grants, {}, [](const Grant& grant) { return grant.resource.slot; });
    auto next = flow.queue.begin();
    size_t room = 0;
    for (const Grant& grant : flow.grants) {
      const auto fits = [&] { return next != end && next->slot + lead_ <= grant.resource.slot; };
      if (!fits()) continue;
      if (grant.resource.slot > slot_last(*next)) break;
      room += pool(category).block_bytes(grant.resource.width);
      for (; fits() && next->bytes_left <= room; ++next) room -= next->bytes_left;
      if (!fits()) room = 0;
    }
    if (next == end) return;
    size_t bytes = 0;
    for (auto each = next; each != end; ++each) bytes += each->bytes_left;
    if (!add_grant(car, category, bytes - room, slot_last(*next))) return;
  }
}

bool NrChannel::add_grant(uint32_t car, Category category, size_t bytes, int64_t slot_last) {
  Station& station = stations_[car];
  Flow& flow = station.flows.at(category);
  const NrPool& sizes = pool(category);
  // A reservation that comes at the wrong time is given up for this one.
  const auto useless = std::ranges::find_if(
      flow.grants, [&](const Grant& grant) { return grant.idle && grant.resource.slot > slot_last; });
  if (useless != flow.grants.end()) flow.grants.erase(useless);

  const bool beside_beacons = category != kSafety && station.flows[kSafety].period > 0;
  const size_t blocks = (flow.reserved_bytes + sizes.block_bytes() - 1) / sizes.block_bytes();
  const size_t held = std::ranges::count_if(flow.grants, [](const Grant& grant) { return grant.period > 0; });
  const bool reserves = held < std::min(blocks, kReservationsMax - (beside_beacons ? 1 : 0));
  const std::optional<NrResource> resource =
      select(car, sizes.width_for(reserves ? std::max(bytes, flow.reserved_bytes) : bytes), slot_last);
  if (!resource) return false;
  flow.grants.push_back({*resource, reserves ? flow.period : 0, reserves ? draw_uses(car, flow.period) : 0});
  return true;
}

void NrChannel::use_grant(uint32_t car, Category category, std::vector<Block>& blocks) {
  Flow& flow = stations_[car].flows.at(category);
  const auto grant =
      std::ranges::find(flow.grants, slot_, [](const Grant& each) { return each.resource.slot; });
  if (grant == flow.grants.end()) return;
  const bool used = !flow.queue.empty() && flow.queue.front().slot + lead_ <= slot_;
  if (used && grant->period > 0 && --grant->uses_left == 0 && draw(car).chance(keep_chance_))
    grant->uses_left = draw_uses(car, grant->period);
  const bool goes_on = grant->period > 0 && grant->uses_left > 0 && (used || !grant->idle);
  if (used) blocks.push_back({car, category, grant->resource, goes_on ? grant->period : 0});
  grant->announced = used;
  grant->idle = !used;
  grant->resource.slot += grant->period;
  if (!goes_on) flow.grants.erase(grant);
}

void NrChannel::run_station(uint32_t car, std::vector<Block>& blocks) {
  Station& station = stations_[car];
  const bool suspended = station.timing_lost.at(now()) > 0;
  for (const Category category : {kSafety, kVoice, kBestEffort}) {
    Flow& flow = station.flows.at(category);
    if (suspended) flow.grants.clear();
    drop_until(
        flow, suspended ? slot_ : slot_ - 1 - std::max(windows_.at(category), kFrameDeadline / pool_.slot()));
    check_grants(car, category);
    cover_queue(car, category);
    use_grant(car, category, blocks);
  }
}

void NrChannel::listen(uint32_t car, std::vector<Block>& blocks) {
  Station& station = stations_[car];
  if (station.timing_lost.at(now()) > 0) return;
  const Duration share = pool_.slot() / pool_.subchannels();
  if (const auto own = std::ranges::find(blocks, car, &Block::from); own != blocks.end()) {
    station.busy_time += own->resource.width * share;
    return;
  }
  std::vector<double> powers;  // of each block, in each of its subchannels
  std::vector<double> totals(pool_.subchannels());
  const auto under = [&](const Block& block) {
    return std::span(totals).subspan(block.resource.first, block.resource.width);
  };
  for (const Block& block : blocks) {
    const double power = propagation_.power(block.from, car, fading_[slot_][block.from][car]);
    powers.push_back(power / block.resource.width);
    for (double& total : under(block)) total += powers.back();
  }
  station.busy_time += std::ranges::count_if(totals, [](double total) { return total >= kBusy; }) * share;
  for (size_t index = 0; index < blocks.size(); ++index) {
    Block& block = blocks[index];
    const auto [slot, first, width] = block.resource;
    double unwanted = pool_.noise();
    for (const double total : under(block)) unwanted += (total - powers[index]) / width;
    if (powers[index] < kControlMargin * unwanted) continue;
    if (block.period > 0)
      station.sensing.note({{slot + block.period, first, width}, powers[index], block.category == kSafety},
                           slot);
    if (powers[index] >= pool(block.category).margin() * unwanted) block.heard_by.push_back(car);
  }
}

void NrChannel::unload(const Block& block) {
  std::deque<Waiting>& queue = stations_[block.from].flows.at(block.category).queue;
  size_t room = pool(block.category).block_bytes(block.resource.width);
  for (; room > 0 && !queue.empty() && queue.front().slot + lead_ <= slot_; queue.pop_front()) {
    Waiting& datagram = queue.front();
    Outcome& outcome = datagram.outcome;
    if (outcome.earlier.empty()) outcome.heard_by = block.heard_by;
    std::erase_if(outcome.heard_by,
                  [&](uint32_t car) { return !std::ranges::binary_search(block.heard_by, car); });
    if (datagram.bytes_left > room) {
      datagram.bytes_left -= room;
      return outcome.earlier.push_back(now());
    }
    room -= datagram.bytes_left;
    outcome.start = now();
    outcome.end = now() + pool_.slot();
    outcomes_.push_back(std::move(outcome));
  }
}

int64_t NrChannel::next_due(const Station& station) const {
  int64_t due = kNoSlot;
  for (const Flow& flow : station.flows) {
    if (!flow.queue.empty()) due = std::min(due, std::max(flow.queue.front().slot, slot_ + 1));
    for (const Grant& grant : flow.grants) due = std::min(due, grant.resource.slot);
  }
  return due;
}

RunTime NrChannel::next_event() const {
  return !outcomes_.empty() ? now() : due_ == kNoSlot ? kEndOfTime : due_ * pool_.slot();
}

std::optional<Medium::Outcome> NrChannel::step() {
  if (!outcomes_.empty()) {
    Outcome outcome = std::move(outcomes_.front());
    outcomes_.pop_front();
    return outcome;
  }
  slot_ = due_;
  propagation_.drive_until(now());
  std::vector<Block> blocks;
  for (uint32_t car = 0; car < stations_.size(); ++car)
    if (stations_[car].due == slot_) run_station(car, blocks);
  for (uint32_t car = 0; !blocks.empty() && car < stations_.size(); ++car) listen(car, blocks);
  for (const Block& block : blocks) unload(block);
  due_ = kNoSlot;
  for (Station& station : stations_) {
    if (station.due == slot_) station.due = next_due(station);
    due_ = std::min(due_, station.due);
  }
  return {};
}

}  // namespace sidelink::lab
