// The parameters of one request. Reading them keeps the first error, and one that nobody read is an error
// too.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "ledger/billing/statement.h"

namespace sidelink::console {

class Query {
 public:
  explicit Query(std::string_view text);  // with or without its question mark

  std::optional<std::string> text(const std::string& name);
  std::optional<uint64_t> number(const std::string& name, uint64_t min, uint64_t max);
  std::string choice(const std::string& name,
                     const std::vector<std::string>& choices);  // the first by default
  ledger::Period period(const ledger::Period& fallback);        // `from` and `to`
  void reject(const std::string& name, const std::string& cause);
  Result<> finish() const;

  // All the parameters, with those in place of their own.
  std::string with(const std::map<std::string, std::string>& others) const;

 private:
  std::map<std::string, std::string> given_;
  std::map<std::string, std::string> unread_;
  Result<> outcome_;
};

}  // namespace sidelink::console
