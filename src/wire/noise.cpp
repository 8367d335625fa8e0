#include "wire/noise.h"

#include "base/result.h"

namespace sidelink::wire {
Initiator::Initiator(const Identity& identity, const PublicKey& responder, Entropy& entropy)
    : credential_(identity.credential),
      state_(NoiseState::initiator(identity.exchange_keys(), ExchangeKeys::generate(entropy), responder)) {}

void Initiator::write_first(ByteView prologue, ByteView payload, Bytes& out) {
  SIDELINK_ASSERT(!written_);  // a second payload would be sealed with the same key and nonce
  written_ = true;
  Bytes inner;
  ByteWriter writer(inner);
  put_credential(writer, credential_);
  writer.put_bytes(payload);
  // The credential opens with the static key, which Noise sends anyway.
  ByteWriter(out).put_bytes(state_.write_first(prologue, ByteView(inner).subspan(sizeof(PublicKey))));
}

std::optional<Finished> Initiator::read_second(ByteView message) const {
  if (!written_ || message.size() < kSecondOverheadBytes) return std::nullopt;
  NoiseState state = state_;
  std::optional<Bytes> payload = state.read_second(message);
  if (!payload) return std::nullopt;
  const auto [ours, theirs] = state.split();
  return Finished{{shortened(ours), shortened(theirs)}, std::move(*payload)};
}

std::optional<Responder> Responder::read_first(const Identity& identity, const Trust& trust, WallTime now,
                                               ByteView prologue, ByteView message) {
  if (message.size() < kFirstOverheadBytes) return std::nullopt;
  NoiseState state = NoiseState::responder(identity.exchange_keys());
  std::optional<Bytes> inner = state.read_first(prologue, message);
  if (!inner && identity.previous_exchange) {
    state = NoiseState::responder(*identity.previous_exchange);
    inner = state.read_first(prologue, message);
  }
  if (!inner) return std::nullopt;
  inner->insert(inner->begin(), state.remote_static().begin(), state.remote_static().end());
  ByteReader in(*inner);
  const Credential peer = get_credential(in);
  if (!in.ok() || !trust.accepts(peer, now)) return std::nullopt;
  return Responder(state, peer, in.get_rest());
}

SessionKeys Responder::write_second(ByteView payload, Entropy& entropy, Bytes& out) const {
  NoiseState state = state_;
  ByteWriter(out).put_bytes(state.write_second(ExchangeKeys::generate(entropy), payload));
  const auto [theirs, ours] = state.split();
  return {shortened(ours), shortened(theirs)};
}

}  // namespace sidelink::wire
