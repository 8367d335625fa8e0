#include "ledger/model_city.h"

#include <bit>
#include <set>

#include "ledger/whole_reads.h"

namespace sidelink::ledger {
namespace {

void note(std::map<RowKey, Row>& rows, const LedgerEntry& entry) {
  const Row row = to_row(entry);
  merge(rows.try_emplace(row.key, row).first->second, row);
}

}  // namespace

std::vector<SiteId> first_sites(size_t count) {
  std::vector<SiteId> sites(count);
  for (size_t i = 0; i < count; ++i) sites[i] = site(i);
  return sites;
}

LedgerEntry entry_of(uint32_t car, uint64_t up, uint64_t down, uint64_t stream, int day) {
  const StreamId id = make_stream_id(std::chrono::sys_days{std::chrono::days{day}}, stream << 16);
  return {{CarId{car}, id, site(0), Side::kCar, WriterId{car + 1}}, up, down};
}

ModelCity::ModelCity(size_t sites, uint64_t seed) : entropy(seed) {
  for (const SiteId id : first_sites(sites)) {
    nodes[id].file.emplace(first_sites(sites));
    SIDELINK_ASSERT(start(id).has_value());
  }
}

Result<> ModelCity::start(SiteId id) {
  Node& node = nodes.at(id);
  stop(id);
  node.store = std::make_unique<MemoryStore>(node.disk);
  return Replica::start(id, *node.file, *node.store, entropy).map([&](std::unique_ptr<Replica> replica) {
    node.replica = std::move(replica);
    note_epochs(node.replica->layout());
    node.replica->set_heal_after(heal_after);
    node.errands = std::make_unique<decltype(node.errands)::element_type>();
    node.replica->send_errands_to([this, &due = *node.errands](const Errand& errand) {
      if (errand.entries && !entries_in_bulk) return void(due.emplace_front(now, errand));
      due.emplace_back(std::max(now, due.empty() ? now : due.back().first) + errand_time, errand);
    });
    node.replica->set_clock([this](Instant) { return wall; });
  });
}

void ModelCity::stop(SiteId id) {
  nodes.at(id).replica.reset();
  nodes.at(id).store.reset();
}

void ModelCity::swap_process(SiteId id) {
  Node& node = nodes.at(id);
  std::swap<Process>(node, node.frozen);
  if (!node.replica) SIDELINK_ASSERT(start(id).has_value());
}

void ModelCity::query(CarId car, const Layout& layout, const std::function<bool(SiteId)>& in_reach) {
  const auto entries = read_entries(layout, {.car = car}, [&](SiteId id, const Question& question) {
    return in_reach(id) ? ask()(id, question) : fail("out of reach");
  });
  if (!entries) return;
  std::map<RowKey, Row> given;
  for (const LedgerEntry& entry : *entries) note(given, entry);
  for (const auto& [key, row] : acknowledged) {
    if (to_entry_key(key).car == car && merge(given[key], row))
      violations.emplace_back("a sure answer is low");
  }
  for (const LedgerEntry& entry : *entries) note(acknowledged, entry);
  check(shard_of(car));
}

Ticket ModelCity::submit(SiteId id, std::vector<LedgerEntry> entries) {
  const Ticket ticket = ++order_;
  for (const LedgerEntry& entry : entries) note(submitted, entry);
  nodes.at(id).replica->submit(ticket, entries);
  unsaved_[ticket] = std::move(entries);
  return ticket;
}

void ModelCity::tick(SiteId id) {
  Replica& replica = *nodes.at(id).replica;
  replica.tick(now);
  if (std::exchange(nodes.at(id).layout_changes, replica.layout_changes()) != replica.layout_changes())
    note_epochs(replica.layout());
  for (Outgoing& message : replica.take_messages()) {
    if (auto read = rewrite_hello ? decode(message.bytes) : std::nullopt;
        read && std::holds_alternative<Hello>(read->body)) {
      rewrite_hello(id, message.to, std::get<Hello>(read->body));
      message.bytes = encode(*read);
    }
    bytes_sent += message.bytes.size();
    Link& link = links[{id, message.to}];
    if (link.cut || entropy.next() % 100 < loss_percent) continue;
    link.free_at = std::max(link.free_at, now);
    if (link.bytes_per_s > 0) link.free_at += Duration(1s) * message.bytes.size() / link.bytes_per_s;
    for (int copies = entropy.next() % 100 < duplicate_percent ? 2 : 1; copies > 0; --copies)
      flying_.push({link.free_at + 1ms + link.delay + Duration{entropy.next() % jitter.count()}, ++order_, id,
                    message});
  }
  std::set<Shard> shards;
  for (const Ticket ticket : replica.take_saved()) {
    for (const LedgerEntry& entry : unsaved_.at(ticket)) {
      note(acknowledged, entry);
      if (!unchecked_.contains(ticket)) shards.insert(shard_of(entry.key.car));
    }
    unsaved_.erase(ticket);
  }
  for (const Shard shard : shards) check(shard);
}

void ModelCity::run_errands(SiteId id) {
  Node& node = nodes.at(id);
  const AskSite ask_over_links = [&](SiteId source, const Question& question) {
    const bool lost = loss_percent > 0 && entropy.next() % 100 < loss_percent;
    return links[{id, source}].cut || links[{source, id}].cut || lost ? fail("cut off")
                                                                      : ask()(source, question);
  };
  while (!node.errands->empty() && node.errands->front().first <= now) {
    const Errand errand = node.errands->front().second;
    node.errands->pop_front();
    if (entries_in_bulk || !errand.entries)
      std::ignore =
          run_errand(errand, *node.store, ask_over_links, [&](size_t bytes) { bytes_fetched += bytes; });
    node.replica->end_errand(errand.id);
    tick(id);
  }
}

void ModelCity::run_for(Duration span) {
  constexpr Duration kGrain = 500us;  // events this close are handled together, as a real relay would
  for (const Instant end = now + span; now < end;) {
    std::set<SiteId> woken;
    for (; !flying_.empty() && flying_.top().due <= now; flying_.pop()) {
      const auto node = nodes.find(flying_.top().message.to);
      if (node == nodes.end() || !node->second.replica) continue;
      node->second.replica->receive(flying_.top().from, flying_.top().message.bytes, now);
      woken.insert(node->first);
    }
    Instant next = end;
    for (auto& [id, node] : nodes) {
      if (!node.replica) continue;
      run_errands(id);
      if (woken.contains(id)) tick(id);
      while (node.replica->next_wakeup() <= now) tick(id);
      next = std::min(
          {next, node.replica->next_wakeup(), node.errands->empty() ? kNever : node.errands->front().first});
    }
    now = std::max(now + kGrain, flying_.empty() ? next : std::min(next, flying_.top().due));
  }
}

bool ModelCity::run_until(const std::function<bool()>& done, Duration span_max) {
  for (const Instant end = now + span_max; now < end && !done();)
    run_for(std::max<Duration>(span_max / 500, 1ms));
  return done();
}

bool ModelCity::all_ready() const {
  return std::ranges::all_of(
      nodes, [](const auto& node) { return !node.second.replica || node.second.replica->status().ready(); });
}

bool ModelCity::settled() const {
  return all_ready() && std::ranges::none_of(nodes, [](const auto& node) {
           return node.second.replica && node.second.replica->status().moving;
         });
}

std::string ModelCity::describe() const {
  std::string text;
  for (const auto& [id, node] : nodes) {
    if (!node.replica) continue;
    const LedgerStatus status = node.replica->status();
    text +=
        fmt::format("\nsite {} of ledger {:x}: {} of {} shards, of {} planned; moving {}; {} sites missing",
                    raw(id), node.replica->layout().fingerprint(), status.shards_caught_up, status.shards,
                    node.file->shards_of(id).count(), status.moving, status.missing.size());
  }
  return text;
}

Plan ModelCity::file_of(const std::vector<SiteId>& sites) {
  wire::City city{.version = ++file_version_};
  for (const SiteId id : std::set(sites.begin(), sites.end())) city.sites.push_back({.id = id});
  for (const auto& [id, node] : nodes) {
    if (city.find(id) == nullptr) city.retired.push_back({.id = id});
  }
  return Plan(city);
}

void ModelCity::note_epochs(const Layout& layout) {
  for (size_t shard = 0; shard < kShards; ++shard) {
    const Epoch& epoch = layout.epoch(shard);
    const auto is_rival = [&](const Epoch& other) {
      return other.ledger == epoch.ledger && other.number == epoch.number;
    };
    if (epochs_[shard].insert(epoch).second && std::ranges::count_if(epochs_[shard], is_rival) > 1)
      violations.push_back(fmt::format("an epoch of shard {} has two successors", shard));
  }
}

AskSite ModelCity::ask() const {
  return [this](SiteId id, const Question& question) -> Result<Answer> {
    const auto node = nodes.find(id);
    if (node == nodes.end() || !node->second.replica) return fail("down");
    return node->second.replica->answer(question);
  };
}

void ModelCity::check(Shard shard) {
  for (const Epoch& epoch : epochs_[shard]) {  // a client may go by any of them
    std::vector<std::pair<SiteIncarnation, Answer>> answers;
    for (const SiteId home : epoch.homes) {
      const Result<Answer> answer =
          ask()(home, addressed(epoch, {.shard = shard, .want = Question::Want::kRows}));
      if (!answer || answer->referral) continue;
      answers.emplace_back(*std::ranges::find(answer->lives, home, &SiteIncarnation::site), *answer);
      for (const Row& row : answer->rows) {
        if (!submitted.contains(row.key)) continue;  // a test put it on the disk itself
        if (Row most = submitted.at(row.key); merge(most, row))
          violations.emplace_back("a home holds more than was submitted");
      }
    }
    check_majorities(shard, epoch.majority(), answers);
  }
}

void ModelCity::check_majorities(Shard shard, size_t majority,
                                 const std::vector<std::pair<SiteIncarnation, Answer>>& answers) {
  const auto believed = [&](unsigned homes) {
    for (size_t a = 0; a < answers.size(); ++a) {
      for (size_t b = 0; b < answers.size(); ++b) {
        if ((homes >> a & homes >> b & 1) != 0 &&
            names_a_later_life(answers[a].second.lives, answers[b].first))
          return false;
      }
    }
    return static_cast<size_t>(std::popcount(homes)) == majority;
  };
  const KeyRange range = shard_range(shard);
  for (auto it = acknowledged.lower_bound(range.first); it != acknowledged.end() && !(range.last < it->first);
       ++it) {
    unsigned lacking = 0;
    for (size_t i = 0; i < answers.size(); ++i) {
      const std::vector<Row>& rows = answers[i].second.rows;
      const auto found = std::ranges::lower_bound(rows, it->first, std::less{}, &Row::key);
      Row held = found != rows.end() && found->key == it->first ? *found : Row{};
      if (merge(held, it->second)) lacking |= 1U << i;
    }
    for (unsigned homes = lacking; homes != 0; homes = (homes - 1) & lacking) {
      if (!believed(homes)) continue;
      violations.push_back(
          fmt::format("at {} ms a majority of shard {} answers without an acknowledged entry",
                      to_ms(now.time_since_epoch()), shard));
    }
  }
}

void ModelCity::check_everything() {
  std::set<Shard> shards;
  for (const auto& [key, row] : acknowledged) shards.insert(key.shard());
  for (const Shard shard : shards) check(shard);
}

}  // namespace sidelink::ledger
