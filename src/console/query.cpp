#include "console/query.h"

#include <fmt/format.h>
#include <httplib.h>

#include "base/number.h"

namespace sidelink::console {

Query::Query(std::string_view text) {
  httplib::Params params;
  httplib::detail::parse_query_text(std::string(text.substr(text.starts_with('?') ? 1 : 0)), params);
  for (const auto& [name, value] : params) {
    if (!given_.emplace(name, value).second) reject(name, "is given twice");
  }
  unread_ = given_;
}

std::optional<std::string> Query::text(const std::string& name) {
  unread_.erase(name);
  const auto found = given_.find(name);
  return found == given_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<uint64_t> Query::number(const std::string& name, uint64_t min, uint64_t max) {
  const std::optional<std::string> typed = text(name);
  if (!typed) return {};
  const std::optional<uint64_t> value = parse_number<uint64_t>(*typed);
  if (value && min <= *value && *value <= max) return value;
  reject(name, fmt::format("'{}' is not a number from {} to {}", *typed, min, max));
  return {};
}

std::string Query::choice(const std::string& name, const std::vector<std::string>& choices) {
  std::string typed = text(name).value_or(choices.front());
  if (std::ranges::count(choices, typed) > 0) return typed;
  reject(name, fmt::format("'{}' is none of {}", typed, fmt::join(choices, ", ")));
  return choices.front();
}

ledger::Period Query::period(const ledger::Period& fallback) {
  const auto read = [&](const char* name) -> std::optional<ledger::Period> {
    const std::optional<std::string> typed = text(name);
    if (!typed) return {};
    const Result<ledger::Period> parsed = ledger::parse_period(*typed);
    if (!parsed) reject(name, parsed.error().message);
    return parsed.value_or(fallback);
  };
  const ledger::Period period{read("from").value_or(fallback).first, read("to").value_or(fallback).last};
  if (period.first > period.last) reject("from", "comes after 'to'");
  return period;
}

void Query::reject(const std::string& name, const std::string& cause) {
  if (outcome_) outcome_ = fail("{}: {}", name, cause);
}

Result<> Query::finish() const {
  if (!outcome_ || unread_.empty()) return outcome_;
  return fail("{}: there is no such parameter here; /v1/openapi.json lists them", unread_.begin()->first);
}

std::string Query::with(const std::map<std::string, std::string>& others) const {
  std::map<std::string, std::string> all = others;
  all.insert(given_.begin(), given_.end());
  return httplib::append_query_params("", {all.begin(), all.end()});
}

}  // namespace sidelink::console
