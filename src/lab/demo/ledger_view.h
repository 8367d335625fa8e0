// Shows each car's bill on the live page, by the ledger's public query. Queries block, so it has a thread.
#pragma once

#include <thread>

#include "lab/check/convoy.h"
#include "lab/demo/live_page.h"
#include "lab/world/product.h"

namespace sidelink::lab::demo {

// It asks once a second while a browser watches, until the thread is stopped. The page must outlive it.
std::jthread start_ledger_view(const Product& product, LivePage& page);

// Shows the settled answer that the checker judges, which is the last that the ledger gave.
class FinalBill {
 public:
  void add(const check::Convoy& convoy, LivePage& page);

 private:
  nlohmann::json rows_ = nlohmann::json::array();
  bool unsure_ = false;
};

}  // namespace sidelink::lab::demo
