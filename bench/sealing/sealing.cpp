// What authentication costs: a datagram, with the fastest library and with OpenSSL, and a handshake.
#include <benchmark/benchmark.h>

#include "base/result.h"
#include "wire/fleet.h"
#include "wire/noise.h"

namespace sidelink::wire {
namespace {

// Readable and encrypted bytes of a heartbeat, a repair and a video packet.
void datagram_sizes(benchmark::internal::Benchmark* run) {
  run->ArgNames({"clear", "secret"})->Args({40, 0})->Args({1200, 0})->Args({32, 1168});
}

void seal(benchmark::State& state, MakeGcm make_gcm) {
  Sealer sealer({}, make_gcm);
  Bytes bytes;
  uint64_t nonce = 0;
  while (state.KeepRunning()) {
    bytes.resize(state.range(0) + state.range(1));
    sealer.seal(bytes, 0, state.range(0), ++nonce);
  }
}
BENCHMARK_CAPTURE(seal, fastest, make_fastest_gcm)->Apply(datagram_sizes);
BENCHMARK_CAPTURE(seal, openssl, make_openssl_gcm)->Apply(datagram_sizes);

// The relay's half. A credential's signature is checked only the first time that it is seen.
void answer_handshake(benchmark::State& state) {
  SeededEntropy entropy(1);
  const Fleet fleet(entropy);
  const Identity relay = fleet.issue(Role::kRelay, 0, entropy);
  Bytes first;
  Initiator(fleet.issue(Role::kCar, 1, entropy), relay.credential.exchange_key, entropy)
      .write_first({}, {}, first);
  while (state.KeepRunning()) {
    const Trust trust = state.range(0) != 0 ? fleet.trust() : Trust(fleet.trust().root());
    Bytes second;
    Responder::read_first(relay, trust, {}, {}, first).value().write_second({}, entropy, second);
  }
}
BENCHMARK(answer_handshake)->ArgName("seen_before")->Arg(0)->Arg(1);

void refuse_forged_handshake(benchmark::State& state) {
  SeededEntropy entropy(1);
  const Fleet fleet(entropy);
  const Identity relay = fleet.issue(Role::kRelay, 0, entropy);
  Bytes forged(kFirstOverheadBytes);
  entropy.fill(forged);
  while (state.KeepRunning()) SIDELINK_ASSERT(!Responder::read_first(relay, fleet.trust(), {}, {}, forged));
}
BENCHMARK(refuse_forged_handshake);

}  // namespace
}  // namespace sidelink::wire
