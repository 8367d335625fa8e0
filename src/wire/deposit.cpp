#include "wire/deposit.h"

namespace sidelink::wire {

// Cars store each other's deposits as they were signed, so this does not follow the wire's version. Whatever
// else a car signs begins with another byte.
constexpr uint8_t kDepositMark = 0x75;

Bytes sign_deposit(const Deposit& deposit, const Identity& identity) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(kDepositMark);
  put_credential(out, identity.credential);
  out.put(deposit.writer);
  out.put(deposit.number);
  put_usage_report(out, {.entries = deposit.entries}, {});
  out.put_bytes(identity.sign(bytes));
  return bytes;
}

std::optional<Deposit> check_deposit(ByteView bytes, const Trust& trust, WallTime now) {
  if (bytes.empty() || bytes[0] != kDepositMark || bytes.size() > kDepositBytesMax) return {};
  ByteReader in(bytes.subspan(1));
  const Credential credential = get_credential(in);
  Deposit deposit{CarId{credential.id}, in.get<WriterId>(), in.get<uint32_t>(),
                  get_usage_report(in, {}).entries};
  Signature signature{};
  if (!in.ok() || in.remaining() != signature.size()) return {};
  std::ranges::copy(in.get_rest(), signature.begin());
  if (credential.role != Role::kCar || !trust.accepts(credential, now) ||
      !verify(credential, bytes.first(bytes.size() - signature.size()), signature))
    return {};
  return deposit;
}

}  // namespace sidelink::wire
