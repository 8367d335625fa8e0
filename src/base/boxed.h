// A value that a header can hold without knowing its type, so that a new field rebuilds only the files that
// read or write it. Copies share it until one of them is written to. It begins as T{}.
#pragma once

#include <memory>

namespace sidelink {

template <typename T>
class Boxed {
 public:
  Boxed() = default;
  Boxed(const T& value) : value_(std::make_shared<T>(value)) {}

  const T& operator*() const {
    static const T usual{};
    return value_ ? *value_ : usual;
  }
  T& operator*() {
    if (value_.use_count() != 1) value_ = std::make_shared<T>(**static_cast<const Boxed*>(this));
    return *value_;
  }
  const T* operator->() const { return &**this; }
  T* operator->() { return &**this; }

 private:
  std::shared_ptr<T> value_;
};

}  // namespace sidelink
