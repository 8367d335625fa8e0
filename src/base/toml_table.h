// Reads a TOML file strictly. As with ByteReader, a bad value gives its fallback and is remembered, so a
// loader reads straight through and asks finish() once. Errors read "file:line: key: cause".
#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/result.h"

namespace sidelink {

// A cheap handle on one table of a file. A getter without a fallback (kRequired) demands its key.
class TomlTable {
 public:
  static constexpr std::nullopt_t kRequired = std::nullopt;
  static constexpr double kNumberMax = std::numeric_limits<double>::max();

  static Result<TomlTable> load(const std::filesystem::path& path);
  static Result<TomlTable> parse(std::string_view text, const std::filesystem::path& name);

  // The value in a comment line "# name: value". Releases that would refuse a new key pass over it.
  std::optional<std::string> remark(std::string_view name) const;
  Result<TomlTable> remarked(std::string_view name) const;  // all such values, as the lines of a file

  // Gives a key at the top of the file this text, in place of any that it has. An error in it names `source`,
  // and a path in it is relative to the working folder.
  void overrule(std::string_view key, std::string_view text, std::string_view source) const;

  bool has(std::string_view key) const;
  bool is_list(std::string_view key) const;
  bool is_text(std::string_view key) const;

  // Both ends of a range are allowed. A number may be written as an integer.
  int64_t integer(std::string_view key, std::optional<int64_t> fallback, int64_t min = INT64_MIN,
                  int64_t max = INT64_MAX) const;
  double number(std::string_view key, std::optional<double> fallback, double min = -kNumberMax,
                double max = kNumberMax) const;
  bool boolean(std::string_view key, std::optional<bool> fallback) const;
  std::string text(std::string_view key, std::optional<std::string_view> fallback) const;
  Address address(std::string_view key, std::optional<Address> fallback) const;
  // The index of the key's text among `names`.
  size_t choice(std::string_view key, std::optional<size_t> fallback,
                const std::vector<std::string_view>& names) const;
  // Relative to the file's folder. A fallback of "" stays empty.
  std::filesystem::path path(std::string_view key, std::optional<std::string_view> fallback) const;

  // Lists; empty if the key is absent.
  std::vector<int64_t> integers(std::string_view key, int64_t min = INT64_MIN, int64_t max = INT64_MAX) const;
  std::vector<double> numbers(std::string_view key, double min = -kNumberMax, double max = kNumberMax) const;
  std::vector<std::string> texts(std::string_view key) const;
  std::vector<std::string> words(std::string_view key) const;  // texts, or integers in decimal
  std::vector<std::filesystem::path> paths(std::string_view key) const;

  TomlTable table(std::string_view key) const;                // [key]; an empty one if it is absent
  std::vector<TomlTable> tables(std::string_view key) const;  // [[key]]

  // Records the loader's own objection, at the key's line (or the table's, if the key is absent).
  void reject(std::string_view key, std::string_view cause) const;

  bool ok() const;  // no error so far
  // For the whole file: a misspelt key, since other errors follow from one; or else the first error; or else
  // the first key that no getter asked for.
  Result<> finish() const;

 private:
  struct Document;
  struct Place;

  explicit TomlTable(std::shared_ptr<const Place> place) : place_(std::move(place)) {}

  std::shared_ptr<const Place> place_;
};

// Text as a quoted TOML string.
std::string toml_quoted(std::string_view text);
// Whether a file could have it between quotes as it is, which takes valid UTF-8.
bool is_toml_text(std::string_view text);

}  // namespace sidelink
