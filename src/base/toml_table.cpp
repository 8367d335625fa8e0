#include "base/toml_table.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>
#include <unordered_set>

#include "base/file.h"

namespace sidelink {
namespace {

constexpr size_t kTomlBytesMax = 16 << 20;
constexpr size_t kKeyPartsMax = 8;
constexpr std::string_view kUnknownKey = "unknown key";

// Each of these converts one value, or says what it must be.

template <typename T>
Result<T> within(T value, T min, T max) {
  if (value >= min && value <= max) return value;
  if (max == std::numeric_limits<T>::max()) return fail("must be at least {}, not {}", min, value);
  return fail("must be from {} to {}, not {}", min, max, value);
}

Result<int64_t> to_integer(const toml::node& node, int64_t min, int64_t max) {
  if (!node.is_integer()) return fail("must be a whole number");
  return within(node.as_integer()->get(), min, max);
}

Result<double> to_number(const toml::node& node, double min, double max) {
  const std::optional<double> value = node.is_number() ? node.value<double>() : std::nullopt;
  if (!value || !std::isfinite(*value)) return fail("must be a number");
  return within(*value, min, max);
}

Result<bool> to_boolean(const toml::node& node) {
  if (!node.is_boolean()) return fail("must be true or false");
  return node.as_boolean()->get();
}

Result<std::string> to_text(const toml::node& node) {
  if (!node.is_string()) return fail("must be text in quotes");
  return node.as_string()->get();
}

std::string joined(std::string_view prefix, std::string_view key) {
  return fmt::format("{}{}{}", prefix, prefix.empty() || key.empty() ? "" : ".", key);
}

// Whether few enough letters are added, dropped or changed: one in a short key, and two in a longer one.
bool is_misspelling(std::string_view typed, std::string_view meant) {
  std::vector<size_t> edits(meant.size() + 1);  // to reach each prefix of `meant`
  std::iota(edits.begin(), edits.end(), 0);
  for (const char letter : typed) {
    size_t diagonal = edits[0]++;
    for (size_t i = 1; i < edits.size(); ++i) {
      const size_t changed = diagonal + (letter == meant[i - 1] ? 0 : 1);
      diagonal = std::exchange(edits[i], std::min({changed, edits[i] + 1, edits[i - 1] + 1}));
    }
  }
  return edits.back() <= (meant.size() < 5 ? 1 : 2);
}

// Where the string or comment that begins at `start` ends.
size_t end_of_literal(std::string_view text, size_t start) {
  if (text[start] == '#') return std::min(text.find('\n', start), text.size());
  const char quote = text[start];
  const std::string mark(text.substr(start, 3) == std::string(3, quote) ? 3 : 1, quote);
  size_t at = start + mark.size();
  while (at < text.size() && !text.substr(at).starts_with(mark))
    at += quote == '"' && text[at] == '\\' ? 2 : 1;
  return std::min(mark.size() == 1 ? at + 1 : text.find_first_not_of(quote, at), text.size());
}

// The library limits how deep brackets nest, but takes stack for each part of a dotted key without a limit.
Result<> check_key_lengths(std::string_view text, const std::filesystem::path& name) {
  size_t parts = 1;
  for (size_t at = 0; at < text.size();) {
    const char letter = text[at];
    if (letter == '=' || letter == ',' || letter == '\n') parts = 1;
    if (letter == '.' && ++parts > kKeyPartsMax) {
      return fail("{}:{}: a key has over {} dotted parts", name.string(),
                  1 + std::ranges::count(text.substr(0, at), '\n'), kKeyPartsMax);
    }
    at = letter == '#' || letter == '"' || letter == '\'' ? end_of_literal(text, at) : at + 1;
  }
  return {};
}

struct UnknownKey {
  bool misspelt = false;
  uint32_t line = 0;
  Error error;
};

}  // namespace

struct TomlTable::Document {
  std::filesystem::path path;
  std::filesystem::path folder;  // absolute, since a program may change its working folder, or lose it
  std::string text;
  toml::table root;
  std::unordered_set<const toml::node*> used;
  std::map<const toml::table*, std::set<std::string>> absent;  // keys that were looked for
  std::map<const toml::node*, std::string> sources;            // of values that are not the file's
  std::optional<Error> error;

  Error error_at(const toml::node& node, std::string_view name, std::string_view cause) const {
    if (sources.contains(&node)) return {fmt::format("{}: {}", sources.at(&node), cause)};
    const auto line = std::max<uint32_t>(node.source().begin.line, 1);
    return {fmt::format("{}:{}: {}{}{}", path.string(), line, name, name.empty() ? "" : ": ", cause)};
  }

  std::string unknown_cause(const toml::table& table, std::string_view key) const {
    if (const auto wanted = absent.find(&table); wanted != absent.end()) {
      for (const std::string& meant : wanted->second)
        if (is_misspelling(key, meant)) return fmt::format("{}; did you mean '{}'?", kUnknownKey, meant);
    }
    return std::string(kUnknownKey);
  }

  void find_unused(const toml::node& node, const std::string& name, std::vector<UnknownKey>& found) const {
    if (const toml::array* list = node.as_array()) {
      for (const toml::node& item : *list) find_unused(item, name, found);
    } else if (const toml::table* table = node.as_table()) {
      for (const auto& [key, value] : *table) {
        if (used.contains(&value)) {
          find_unused(value, joined(name, key.str()), found);
        } else {
          const std::string cause = unknown_cause(*table, key.str());
          found.push_back({cause != kUnknownKey, value.source().begin.line,
                           error_at(value, joined(name, key.str()), cause)});
        }
      }
    }
  }
};

struct TomlTable::Place {
  std::shared_ptr<Document> document;
  const toml::table* table = nullptr;  // null if the file leaves it out
  std::string name;

  const toml::node* peek(std::string_view key) const {
    if (table == nullptr) return nullptr;
    const toml::node* node = table->get(key);
    if (node == nullptr) document->absent[table].emplace(key);
    return node;
  }

  const toml::node* use(std::string_view key) const {
    const toml::node* node = peek(key);
    document->used.insert(node);
    return node;
  }

  void reject(const toml::node* node, std::string_view key, std::string_view cause) const {
    if (node == nullptr) node = table != nullptr ? table : &document->root;
    if (!document->error) document->error = document->error_at(*node, joined(name, key), cause);
  }

  // `harmless` is what a required key gives when it is bad, so that the loader can read on.
  template <typename T, typename Convert>
  T value(std::string_view key, const std::optional<T>& fallback, Convert convert,
          const T& harmless = {}) const {
    if (const toml::node* node = use(key)) {
      const Result<T> converted = convert(*node);
      if (converted) return *converted;
      reject(node, key, converted.error().message);
    } else if (!fallback) {
      reject(nullptr, key, "is missing");
    }
    return fallback.value_or(harmless);
  }

  template <typename T, typename Convert>
  std::vector<T> list(std::string_view key, Convert convert) const {
    const toml::node* node = use(key);
    if (node == nullptr) return {};
    if (!node->is_array()) {
      reject(node, key, "must be a list");
      return {};
    }
    std::vector<T> values;
    for (const toml::node& item : *node->as_array()) {
      Result<T> converted = convert(item);
      if (!converted) {
        reject(&item, key, "each item " + converted.error().message);
        return {};
      }
      values.push_back(std::move(*converted));
    }
    return values;
  }

  TomlTable child(std::string_view key, const toml::table* inner) const {
    return TomlTable(std::make_shared<Place>(Place{document, inner, joined(name, key)}));
  }

  std::filesystem::path resolve(const std::string& text) const {
    return text.empty() ? std::filesystem::path() : document->folder / text;
  }
};

Result<TomlTable> TomlTable::load(const std::filesystem::path& path) {
  return read_text_file(path, kTomlBytesMax).and_then([&](const std::string& text) {
    return parse(text, path);
  });
}

Result<TomlTable> TomlTable::parse(std::string_view text, const std::filesystem::path& name) {
  if (const Result<> checked = check_key_lengths(text, name); !checked) return fail(checked.error());
  auto document = std::make_shared<Document>();
  document->path = name;
  document->text = text;
  std::error_code unknown;
  document->folder = (std::filesystem::current_path(unknown) / name).parent_path();
  try {
    document->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: {}", name.string(), error.source().begin.line, error.description());
  }
  return TomlTable(std::make_shared<Place>(Place{document, &document->root, ""}));
}

std::optional<std::string> TomlTable::remark(std::string_view name) const {
  const std::string opening = fmt::format("# {}:", name);
  for (auto line : absl::StrSplit(place_->document->text, '\n')) {
    line = absl::StripAsciiWhitespace(line);
    if (absl::ConsumePrefix(&line, opening)) return std::string(absl::StripAsciiWhitespace(line));
  }
  return std::nullopt;
}

Result<TomlTable> TomlTable::remarked(std::string_view name) const {
  const std::string opening = fmt::format("# {}:", name);
  std::string text;
  for (auto line : absl::StrSplit(place_->document->text, '\n'))
    text += (absl::ConsumePrefix(&line, opening) ? std::string(line) : "") + "\n";
  return parse(text, place_->document->path);
}

void TomlTable::overrule(std::string_view key, std::string_view text, std::string_view source) const {
  Document& document = *place_->document;
  document.sources[&document.root.insert_or_assign(key, std::string(text)).first->second] = source;
}

bool TomlTable::has(std::string_view key) const { return place_->peek(key) != nullptr; }
bool TomlTable::is_list(std::string_view key) const { return has(key) && place_->peek(key)->is_array(); }
bool TomlTable::is_text(std::string_view key) const { return has(key) && place_->peek(key)->is_string(); }

int64_t TomlTable::integer(std::string_view key, std::optional<int64_t> fallback, int64_t min,
                           int64_t max) const {
  const auto convert = [&](const toml::node& node) { return to_integer(node, min, max); };
  return place_->value(key, fallback, convert, std::min(std::max<int64_t>(0, min), max));
}

double TomlTable::number(std::string_view key, std::optional<double> fallback, double min, double max) const {
  const auto convert = [&](const toml::node& node) { return to_number(node, min, max); };
  return place_->value(key, fallback, convert, std::min(std::max(0.0, min), max));
}

bool TomlTable::boolean(std::string_view key, std::optional<bool> fallback) const {
  return place_->value(key, fallback, to_boolean);
}

std::string TomlTable::text(std::string_view key, std::optional<std::string_view> fallback) const {
  return place_->value(key, std::optional<std::string>(fallback), to_text);
}

Address TomlTable::address(std::string_view key, std::optional<Address> fallback) const {
  return place_->value(key, fallback,
                       [](const toml::node& node) { return to_text(node).and_then(parse_address); });
}

size_t TomlTable::choice(std::string_view key, std::optional<size_t> fallback,
                         const std::vector<std::string_view>& names) const {
  return place_->value(key, fallback, [&](const toml::node& node) -> Result<size_t> {
    const auto found = std::ranges::find(names, node.value<std::string_view>());
    if (found == names.end()) return fail("must be one of \"{}\"", fmt::join(names, "\", \""));
    return found - names.begin();
  });
}

std::filesystem::path TomlTable::path(std::string_view key, std::optional<std::string_view> fallback) const {
  const std::string typed = text(key, fallback);
  if (std::error_code unknown; place_->document->sources.contains(place_->peek(key)))
    return std::filesystem::absolute(typed, unknown);
  return place_->resolve(typed);
}

std::vector<int64_t> TomlTable::integers(std::string_view key, int64_t min, int64_t max) const {
  return place_->list<int64_t>(key, [&](const toml::node& node) { return to_integer(node, min, max); });
}

std::vector<double> TomlTable::numbers(std::string_view key, double min, double max) const {
  return place_->list<double>(key, [&](const toml::node& node) { return to_number(node, min, max); });
}

std::vector<std::string> TomlTable::texts(std::string_view key) const {
  return place_->list<std::string>(key, to_text);
}

std::vector<std::string> TomlTable::words(std::string_view key) const {
  return place_->list<std::string>(key, [](const toml::node& node) -> decltype(to_text(node)) {
    if (node.is_integer()) return std::to_string(node.as_integer()->get());
    return to_text(node);
  });
}

std::vector<std::filesystem::path> TomlTable::paths(std::string_view key) const {
  std::vector<std::filesystem::path> resolved;
  for (const std::string& item : texts(key)) resolved.push_back(place_->resolve(item));
  return resolved;
}

TomlTable TomlTable::table(std::string_view key) const {
  const toml::node* node = place_->use(key);
  if (node != nullptr && !node->is_table()) reject(key, "must be a table");
  return place_->child(key, node != nullptr ? node->as_table() : nullptr);
}

std::vector<TomlTable> TomlTable::tables(std::string_view key) const {
  if (has(key) && !is_list(key))
    reject(key, fmt::format("must be written [[{}]]", joined(place_->name, key)));
  return place_->list<TomlTable>(key, [&](const toml::node& node) -> Result<TomlTable> {
    if (!node.is_table()) return fail("must be a table");
    return place_->child(key, node.as_table());
  });
}

void TomlTable::reject(std::string_view key, std::string_view cause) const {
  place_->reject(place_->use(key), key, cause);
}

bool TomlTable::ok() const { return !place_->document->error; }

Result<> TomlTable::finish() const {
  const Document& document = *place_->document;
  std::vector<UnknownKey> unknown;
  document.find_unused(document.root, "", unknown);
  const auto first = std::ranges::min_element(
      unknown, {}, [](const UnknownKey& key) { return std::pair(!key.misspelt, key.line); });
  if (first != unknown.end() && (first->misspelt || !document.error)) return fail(first->error);
  if (document.error) return fail(*document.error);
  return {};
}

bool is_toml_text(std::string_view text) try {
  return toml::parse(fmt::format("text = \"{}\"", text))["text"].value<std::string>() == text;
} catch (const toml::parse_error&) {
  return false;
}

std::string toml_quoted(std::string_view text) {
  std::string quoted = "\"";
  for (const unsigned char letter : text) {
    if (letter == '"' || letter == '\\') {
      quoted += {'\\', static_cast<char>(letter)};
    } else if (letter < 0x20 || letter == 0x7f) {
      quoted += fmt::format("\\u{:04x}", letter);
    } else {
      quoted += static_cast<char>(letter);
    }
  }
  return quoted + '"';
}

}  // namespace sidelink
