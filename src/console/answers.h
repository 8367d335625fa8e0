// The API's answers, one function for each path. openapi.json describes them.
#pragma once

#include "console/bills.h"
#include "console/query.h"
#include "console/watcher.h"

namespace sidelink::console {

struct Refusal {
  int status = 0;
  std::string reason;
};
using Answer = tl::expected<Json, Refusal>;

inline tl::unexpected<Refusal> refusal(int status, std::string reason) {
  return tl::unexpected<Refusal>({status, std::move(reason)});
}
inline tl::unexpected<Refusal> bad_request(const Error& error) { return refusal(400, error.message); }

struct Asked {
  const Picture& picture;
  const std::string& path;
  uint32_t number = 0;  // the car or site in the path
  Query& query;
  Bills& bills;

  const Month& month() const { return *picture.month; }
};

inline constexpr uint64_t kRowsMax = 5000;  // in one page

// From the picture's sites.
Answer answer_sites(const Asked& asked);
Answer answer_site(const Asked& asked);
// From its month.
Answer answer_month(const Asked& asked);
Answer answer_splits(const Asked& asked);
Answer answer_cars(const Asked& asked);
Answer answer_car(const Asked& asked);
// From the ledger. Until it has been read, these give {"reading": true} and where to ask next.
Answer answer_bill(const Asked& asked);
Answer answer_hours(const Asked& asked);
Answer answer_senders(const Asked& asked);  // it needs the month too

// A part of the fleet, beside the rest of `all`.
Json split_row(const Month& month, const Json& name, const Members* members, const Usage& usage,
               const Usage& all);
Json name_of_site(const Picture& picture, SiteId site);
// Of what was read from the ledger at that time, with that warning.
Sureness sureness_of_ledger(WallTime as_of, const std::string& warning);
Sureness sureness_of_month(const Picture& picture);

}  // namespace sidelink::console
