#include "fleet/city_history.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/hash.h"
#include "wire/city_file.h"

namespace sidelink::fleet {
namespace {

constexpr std::string_view kFileWord = "file";
constexpr size_t kFilesMax = 18;
constexpr int kFilesOfTheFirst = 2;  // its signature and its digest

}  // namespace

Layout layout_of(wire::City city) {
  const uint32_t version = std::exchange(city.version, 0);
  city.trust = wire::Trust(city.trust.root());
  return {version, wire::digest_of(city), city.signature ? content_hash(*city.signature) : 0};
}

CityHistory::CityHistory(const std::string& text) {
  for (const auto word : absl::StrSplit(text, ' ')) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(word, '/');
    Layout layout;
    if (!absl::SimpleHexAtoi(parts.second, &layout.digest)) continue;
    if (parts.first == kFileWord) files_.push_back(layout.digest);
    if (absl::SimpleAtoi(parts.first, &layout.version)) note(layout);
  }
}

std::string CityHistory::text() const {
  std::vector<std::string> words;
  for (const auto& [version, digests] : since_) {
    for (const uint64_t digest : digests) words.push_back(fmt::format("{}/{:016x}", version, digest));
  }
  for (const uint64_t digest : files_) words.push_back(fmt::format("{}/{:016x}", kFileWord, digest));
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

// The first may have been edited by hand, and its signature is then all that is left of the file before it.
void CityHistory::note_file(const wire::City& city) {
  if (files_.empty() && city.signature) files_.push_back(content_hash(*city.signature));
  const uint64_t digest = wire::digest_of(city);
  std::erase(files_, digest);
  files_.push_back(digest);
  if (files_.size() > kFilesMax) files_.erase(files_.begin() + kFilesOfTheFirst);
}

bool CityHistory::surely_follows(uint64_t digest, const std::optional<Layout>& layout) const {
  const auto had_file = [&](uint64_t each) { return std::ranges::count(files_, each) > 0; };
  if (had_file(digest)) return true;
  if (!layout || since_.empty()) return false;
  const auto& [first, digests] = *since_.begin();
  if (layout->version >= first) return may_have_had(*layout);
  return had_file(layout->signature) || std::ranges::count(digests, layout->digest) > 0;
}

Result<> check_has_had(const wire::City& next, const wire::City& in_use) {
  if (next.version <= in_use.version || CityHistory(next.history).may_have_had(layout_of(in_use))) return {};
  return fail(
      "it is from a folder that never had the sites of version {}, which is in use. Use the folder that was "
      "last applied, or `sidelink apply --overwrite`",
      in_use.version);
}

}  // namespace sidelink::fleet
