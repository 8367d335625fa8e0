#include "lab/demo/ledger_view.h"

#include "ledger/service/query_client.h"

namespace sidelink::lab::demo {
namespace {

constexpr Duration kAskEvery = 1s;
constexpr Duration kTimeout = 500ms;

nlohmann::json ask(const ledger::QueryClient& client) {
  const auto lines = client.bill({}, {.stream = false, .day = false});
  if (!lines) return {{"unsure", lines.error().message}};
  nlohmann::json rows = nlohmann::json::array();
  for (const ledger::BillLine& line : *lines)
    rows.push_back({{"car", line.car}, {"site", line.site}, {"bytes", line.billed.total()}});
  return {{"rows", rows}};
}

}  // namespace

std::jthread start_ledger_view(const Product& product, LivePage& page) {
  const auto client = std::make_shared<ledger::QueryClient>(
      *product.city(), product.identity(wire::Role::kOperator, 1), kTimeout);
  return std::jthread([client, &page](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stopped.wait_for(lock, stop, kAskEvery, [&] { return stop.stop_requested(); })) {
      if (!page.watched()) continue;
      nlohmann::json bill = ask(*client);
      if (!stop.stop_requested()) page.show("ledger", std::move(bill));
    }
  });
}

void FinalBill::add(const check::Convoy& convoy, LivePage& page) {
  bool settled = false;
  for (const record::LedgerAnswer& answer : convoy.all<record::LedgerAnswer>()) {
    if (!answer.settled) continue;
    settled = true;
    for (const record::LedgerRow& row : answer.rows)
      rows_.push_back({{"car", answer.car}, {"site", row.site}, {"bytes", row.up + row.down}});
  }
  unsure_ = unsure_ || !settled;
  page.show("ledger", {{"final", true}, {"unsure", unsure_}, {"rows", rows_}});
}

}  // namespace sidelink::lab::demo
