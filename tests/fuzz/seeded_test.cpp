// A quick, repeatable pass of the fuzz targets. README.md beside this file says how to run libFuzzer.
#include <gtest/gtest.h>

#include "fuzz/targets.h"
#include "support/street.h"
#include "wire/seal.h"

namespace sidelink::test {
namespace {

TEST(Fuzz, EditedDatagramsReallyGetPastTheTag) {
  const Bytes garbage(40, 1);
  EXPECT_TRUE(wire::Sealer({}).open(garbage, garbage.size() - wire::kTagBytes, 0, nullptr));
}

TEST(Fuzz, ParsersSurviveMutatedTraffic) {
  std::map<wire::Kind, std::vector<Bytes>> samples;
  Street street;
  street.after_delivery = [&](const Datagram& datagram) {
    samples[datagram.kind()].push_back(datagram.bytes);
  };
  street.run(2s);
  ASSERT_GE(samples.size(), 19);

  SeededEntropy random(1);
  for (const auto& [kind, list] : samples) {
    size_t accepted = 0;
    for (int i = 0; i < 3000; ++i) {
      Bytes bytes = list[random.next() % list.size()];
      for (uint64_t edits = random.next() % 5; edits > 0; --edits)
        bytes[random.next() % std::min<size_t>(bytes.size(), 64)] = random.next() >> (56 + random.next() % 8);
      if (i % 4 == 0) bytes.resize(random.next() % (bytes.size() + 40));
      accepted += fuzz_parsers(bytes);
    }
    EXPECT_GT(accepted, 3000) << "kind " << +raw(kind);
  }
}

TEST(Fuzz, CoresSurviveEditedTraffic) {
  size_t edits = 0;
  for (uint64_t seed = 0; seed < 150; ++seed) {
    Bytes input(size_t{50} << seed % 7);
    SeededEntropy(seed).fill(input);
    edits += fuzz_cores(input);
  }
  EXPECT_GT(edits, 3000);
}

TEST(Fuzz, TileDecodersSurviveDamagedFramesAndAgree) {
  size_t decoded = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Bytes input(1000);
    SeededEntropy(seed).fill(input);
    decoded += fuzz_tiles(input);
  }
  EXPECT_GT(decoded, 1000);
}

}  // namespace
}  // namespace sidelink::test
