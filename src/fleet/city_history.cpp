#include "fleet/city_history.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/hash.h"
#include "wire/city_file.h"

namespace sidelink::fleet {
Layout layout_of(wire::City city) {
  const uint32_t version = std::exchange(city.version, 0);
  city.trust = wire::Trust(city.trust.root());
  return {version, wire::digest_of(city), city.signature ? content_hash(*city.signature) : 0};
}

CityHistory::CityHistory(const std::string& text) {
  for (const auto word : absl::StrSplit(text, ' ')) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(word, '/');
    if (Layout layout;
        absl::SimpleAtoi(parts.first, &layout.version) && absl::SimpleHexAtoi(parts.second, &layout.digest))
      note(layout);
  }
}

std::string CityHistory::text() const {
  std::vector<std::string> words;
  for (const auto& [version, digests] : since_) {
    for (const uint64_t digest : digests) words.push_back(fmt::format("{}/{:016x}", version, digest));
  }
  return fmt::format("{}", fmt::join(words, " "));
}

void CityHistory::note(const Layout& layout) {
  since_.erase(since_.upper_bound(layout.version), since_.end());
  if (since_.empty() || since_.rbegin()->second.back() != layout.digest)
    since_[layout.version].push_back(layout.digest);
}

void CityHistory::begin_with(const Layout& edited) {
  if (since_.empty() && edited.signature != 0) note({edited.version, edited.signature});
}

// A file may have been edited before its version was raised, so the layout before that version counts too.
bool CityHistory::may_have_had(const Layout& layout) const {
  const auto next = since_.lower_bound(layout.version);
  const bool changed_then = next != since_.end() && next->first == layout.version;
  const auto is_it = [&](uint64_t each) { return each == layout.digest || each == layout.signature; };
  if (changed_then && std::ranges::any_of(next->second, is_it)) return true;
  return next == since_.begin() ? !changed_then : std::prev(next)->second.back() == layout.digest;
}

Result<> check_has_had(const wire::City& next, const wire::City& in_use) {
  if (next.version <= in_use.version || CityHistory(next.history).may_have_had(layout_of(in_use))) return {};
  return fail(
      "it is from a folder that never had the sites of version {}, which is in use. Use the folder that was "
      "last applied, or `sidelink apply --overwrite`",
      in_use.version);
}

}  // namespace sidelink::fleet
