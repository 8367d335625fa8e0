// Turns records into bytes and back, from each record's list of fields.
// docs/development/records.md describes the bytes, under "The file format".
#pragma once

#include <bit>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace sidelink::lab::record {

template <typename T>
concept HasFields = requires(T value) {
  value.fields();
};

// An instant is stored as its distance from the one before it, so one Encoder serves one block.
class Encoder {
 public:
  template <WireScalar T>
  void put(T value) {
    ByteWriter(bytes_).put_varint(static_cast<uint64_t>(value));
  }
  void put(double value) { put(std::bit_cast<uint64_t>(value)); }
  void put(Duration span) { put(zigzag(span.count())); }

  void put(Instant instant) {
    if (instant >= kNever) return put(0U);
    put(zigzag((instant - previous_).count()) + 1);
    previous_ = instant;
  }

  void put(const std::string& text) {
    put(text.size());
    bytes_.insert(bytes_.end(), text.begin(), text.end());
  }

  template <typename T>
  void put(const std::optional<T>& value) {
    put(value.has_value());
    if (value) put(*value);
  }

  template <typename T>
  void put(const std::vector<T>& values) {
    put(values.size());
    for (const T& value : values) put(value);
  }

  template <typename Key, typename T>
  void put(const std::map<Key, T>& values) {
    put(values.size());
    for (const auto& [key, value] : values) {
      put(key);
      put(value);
    }
  }

  template <HasFields T>
  void put(const T& value) {
    std::apply([this](const auto&... field) { (this->put(field), ...); }, value.fields());
  }

  const Bytes& bytes() const { return bytes_; }

 private:
  static uint64_t zigzag(int64_t value) {
    return static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63);
  }

  Bytes bytes_;
  Instant previous_;
};

// Bad bytes clear ok() and give zeros from then on.
class Decoder {
 public:
  explicit Decoder(ByteView bytes, uint32_t version = UINT32_MAX) : reader_(bytes), version_(version) {}

  template <WireScalar T>
  void get(T& value) {
    value = static_cast<T>(reader_.get_varint());
  }
  void get(double& value) { value = std::bit_cast<double>(reader_.get_varint()); }
  void get(Duration& span) { span = Duration{unzigzag(reader_.get_varint())}; }

  void get(Instant& instant) {
    const uint64_t code = reader_.get_varint();
    instant = code == 0 ? kNever : previous_ += Duration{unzigzag(code - 1)};
  }

  void get(std::string& text) {
    const ByteView bytes = reader_.get_bytes(get_count());
    text.assign(bytes.begin(), bytes.end());
  }

  template <typename T>
  void get(std::optional<T>& value) {
    if (reader_.get_varint() != 0) get(value.emplace());
  }

  template <typename T>
  void get(std::vector<T>& values) {
    values.resize(get_count());
    for (T& value : values) get(value);
  }

  template <typename Key, typename T>
  void get(std::map<Key, T>& values) {
    for (size_t left = get_count(); left > 0; --left) {
      Key key{};
      get(key);
      get(values[key]);
    }
  }

  // A record that has gained fields at its end says how many it had in earlier versions. The rest keep their
  // defaults.
  template <HasFields T>
  void get(T& value) {
    size_t left = SIZE_MAX;
    if constexpr (requires { T::kFieldsInVersion1; })
      if (version_ == 1) left = T::kFieldsInVersion1;
    if constexpr (requires { T::kFieldsInVersion2; })
      if (version_ == 2) left = T::kFieldsInVersion2;
    if constexpr (requires { T::kFieldsUntilVersion4; })
      if (version_ <= 4) left = T::kFieldsUntilVersion4;
    const auto get_stored = [&](auto& field) {
      if (left == 0) return;
      --left;
      get(field);
    };
    std::apply([&](auto&... field) { (get_stored(field), ...); }, value.fields());
  }

  bool ok() const { return reader_.ok(); }
  bool empty() const { return reader_.remaining() == 0; }

 private:
  static int64_t unzigzag(uint64_t code) { return static_cast<int64_t>(code >> 1 ^ (0 - (code & 1))); }

  // Every element takes a byte at least, which bounds what a damaged count can allocate.
  size_t get_count() {
    const uint64_t count = reader_.get_varint();
    if (count <= reader_.remaining()) return count;
    reader_.reject();
    return 0;
  }

  ByteReader reader_;
  uint32_t version_;
  Instant previous_;
};

}  // namespace sidelink::lab::record
