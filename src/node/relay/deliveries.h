// A relay's part in `sidelink apply`: it takes editions, keeps them in its data folder, and passes them on.
//
// A new edition goes at once to the relays at a few fixed distances in the city's list, so it reaches all in
// a few steps. Each relay also visits one other every two seconds, in turn, which finds any that was down.
// At every visit, the two also merge their revocations.
#pragma once

#include <condition_variable>
#include <thread>

#include "fleet/depot.h"
#include "node/relay/vigil.h"
#include "node/service/member_config.h"
#include "node/service/metrics.h"

namespace sidelink::node {

fleet::Editions load_editions(const std::filesystem::path& data);  // a damaged one will come again
Result<> add_edition(Delivered& delivered, const fleet::Edition& edition);
// Begins to ask that relay's peers for their records.
std::unique_ptr<fleet::Inquiry> inquire_of_peers(const wire::City& city, const wire::Identity& relay);

class Deliveries {
 public:
  // They are called from other threads.
  struct Calls {
    std::function<Result<>(const Delivered&)> use;  // it has only what is new
    std::function<Result<>(const wire::City&)> use_records;
    std::function<void(std::shared_ptr<const wire::Slips>)> use_slips;
    std::function<void(std::function<void()>)> on_data_disk;
    std::function<std::optional<wire::Trust>()> read_original;  // if the relay runs in the fleet's folder
    std::function<void(const PauseGate&)> let_cars_in;
  };

  Deliveries(std::filesystem::path data, const fleet::Editions& stored, const MemberFiles& files,
             Calls calls);
  ~Deliveries();

  // Any thread may call these.
  void follow(const MemberFiles& files);
  // Before an operator is judged. For a write-off, it fails unless something shows that no revocation is
  // missing.
  Result<> catch_up(bool for_write_off);
  Result<std::string> answer(const wire::Credential& giver, std::string_view request);
  std::map<std::string, std::pair<uint32_t, uint64_t>> edition_ids() const;
  uint32_t settings_rank() const;
  void add_metrics(Metrics& out) const;

 private:
  struct Own {
    std::shared_ptr<const wire::City> city;
    wire::Identity identity;
  };

  enum class Visit : uint8_t { kSkipped, kUnanswered, kUnfinished, kDone };

  struct Saving {
    size_t waiting = 0;
    Result<> outcome;
    std::shared_ptr<const fleet::Edition> edition;  // the newest
  };

  Own own() const;
  void send_couriers();
  Result<> take(const std::shared_ptr<const fleet::Edition>& edition);
  fleet::Depot::Calls depot_calls();
  void save(const std::shared_ptr<const fleet::Edition>& edition);
  Result<bool> saved();
  void take_slips(const std::shared_ptr<const fleet::Edition>& edition);
  void push(int distance, const std::stop_token& stop);
  void roam(const std::stop_token& stop);
  Visit visit(int64_t distance, const std::stop_token& stop);
  void pause(Duration span, uint64_t changes_seen, const std::stop_token& stop);

  const std::filesystem::path data_;
  const Calls calls_;
  fleet::Depot depot_;
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<uint64_t> changes_ = 0;
  std::array<std::string, fleet::kParts.size()> refusals_;  // the last that were logged
  std::mutex slips_mutex_;
  fleet::Editions of_slips_;
  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  Own own_;
  std::array<Saving, fleet::kParts.size()> savings_;
  std::atomic<Instant> applied_at_ = kLongAgo;
  std::vector<std::jthread> couriers_;  // none until there is something to carry
  std::jthread roamer_;
  Vigil vigil_;
};

}  // namespace sidelink::node
