#include "lab/link/nr_pool.h"

#include <array>

#include "lab/link/propagation.h"

namespace sidelink::lab {
namespace {

constexpr uint32_t kSubchannelBlocks = 10;  // resource blocks, of 12 subcarriers

// TS 38.214, 8.1.3.2. Of a slot's 14 symbols, one sets the gain and one is a guard, and pilots take 18
// elements of each resource block. The two stages of control come once in each transmission.
constexpr double kSubchannelElements = kSubchannelBlocks * (12 * 12 - 18);
constexpr double kControlElements = 3 * 12 * kSubchannelBlocks + 72;
constexpr size_t kBlockHeaderBytes = 4 + 3;  // the MAC's addresses, and the checksum

// TS 38.214, table 5.1.3.1-1, in 1024ths.
constexpr std::array kCodeRates{120, 157, 193, 251, 308, 379, 449, 526, 602, 679, 340, 378, 434, 490, 553,
                                616, 658, 438, 466, 517, 567, 616, 666, 719, 772, 822, 873, 910, 948};
int bits_per_symbol(uint32_t mcs) { return mcs < 10 ? 2 : mcs < 17 ? 4 : 6; }

// TS 38.101-1, table 5.3.2-1: for 10, 20, 30 and 40 MHz, at 15, 30 and 60 kHz.
constexpr std::array<std::array<uint32_t, 4>, 3> kResourceBlocks{
    {{52, 106, 160, 216}, {24, 51, 78, 106}, {11, 24, 38, 51}}};

constexpr double kNoiseDbmPerHz = -174 + 7;  // with the noise figure of the lab's 802.11p radio

}  // namespace

NrPool::NrPool(const NrSpec& spec, uint32_t mcs)
    : slot_(15'000us / spec.subcarrier_khz),
      subchannels_(kResourceBlocks.at(spec.subcarrier_khz / 30).at(spec.bandwidth_mhz / 10 - 1) /
                   kSubchannelBlocks),
      bits_per_element_(bits_per_symbol(mcs) * kCodeRates.at(mcs) / 1024.0),
      margin_(std::exp2(bits_per_element_ / spec.shannon_share) - 1) {}

size_t NrPool::block_bytes(uint32_t width) const {
  return static_cast<size_t>((width * kSubchannelElements - kControlElements) * bits_per_element_ / 8) -
         kBlockHeaderBytes;
}

uint32_t NrPool::width_for(size_t bytes) const {
  uint32_t width = 1;
  while (width < subchannels_ && block_bytes(width) < bytes) ++width;
  return width;
}

double NrPool::noise() const {
  return from_decibels(kNoiseDbmPerHz) * kSubchannelBlocks * 12 * 15e3 / to_ms(slot_);
}

}  // namespace sidelink::lab
