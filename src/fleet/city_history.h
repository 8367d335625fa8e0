// What a city file follows. A version is only a count, and a folder from a backup can count past the relays'.
// So the file also lists, in a remark, how its sites have been laid out since each version.
#pragma once

#include <map>
#include <optional>

#include "base/result.h"
#include "wire/city.h"

namespace sidelink::fleet {

// A city but for its version and its records.
struct Layout {
  uint32_t version = 0;  // of the city that has it
  uint64_t digest = 0;
  uint64_t signature = 0;  // a digest of its file's, or 0 if that has none
};
Layout layout_of(wire::City city);

class CityHistory {
 public:
  explicit CityHistory(const std::string& text = "");  // as City::history has it
  std::string text() const;

  void note(const Layout& layout);
  // A file that was edited by hand still has the signature of the one that it was made from. If that is all
  // that is known of it, it stands for that layout.
  void begin_with(const Layout& edited);
  // Of a version from before the history begins, nothing is known, and this is true.
  bool may_have_had(const Layout& layout) const;

  // It also keeps the digests of its first file and its last few, for relays of which the layouts say
  // nothing.
  void note_file(const wire::City& city);
  // Whether it shows that it comes from a city with that digest, and with that layout if one is known.
  bool surely_follows(uint64_t digest, const std::optional<Layout>& layout) const;

 private:
  std::map<uint32_t, std::vector<uint64_t>> since_;  // several, if it was edited under one version
  std::vector<uint64_t> files_;                      // the newest last
};

// For a relay. `sidelink apply` judges only by the relays that it hears, which may all be stale.
Result<> check_has_had(const wire::City& next, const wire::City& in_use);

}  // namespace sidelink::fleet
