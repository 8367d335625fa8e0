// A wide-area network inside one network namespace, for kernels that have no netem.
//
// A packet for 10.9.0.1 comes back from that address to 10.8.0.1, after a delay. Port 7400 + N is site N's,
// and any other is the operator's, who is in no metro. Each second it prints how many bytes of UDP it has
// carried in all. The caller gives the link `wan` its address and route once the first line has come.
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <map>

#include "base/bytes.h"
#include "base/random.h"
#include "base/time.h"

namespace sidelink::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kFirstPort = 7400;
constexpr int kSitesMax = 1024;
constexpr size_t kIpHeaderBytes = 20;
constexpr size_t kProtocolAt = 9;
constexpr size_t kAddressesAt = 12;
constexpr int kBurst = 256;

struct Options {
  double least_ms = 40;
  double most_ms = 80;
  int sites_per_metro = 3;
  double loss = 0;
};

Duration delay_of(ByteView packet, const Options& options) {
  ByteReader ports(packet.subspan(kIpHeaderBytes));
  const auto next_metro = [&] {
    const int site = ports.get<uint16_t>() - kFirstPort;
    return site >= 0 && site < kSitesMax ? site / options.sites_per_metro : kSitesMax;
  };
  const int from = next_metro();
  const int to = next_metro();
  const double farness = (std::min(from, to) * 7 + std::max(from, to) * 13) % 11 / 10.0;
  const double between = options.least_ms + (options.most_ms - options.least_ms) * farness;
  return from_ms((from == to ? std::min(options.least_ms, 1.0) : between) / 2);
}

[[noreturn]] void carry(int link, const Options& options) {
  SeededEntropy entropy(1);
  std::multimap<Clock::time_point, Bytes> held;
  Bytes buffer(UINT16_MAX);
  uint64_t udp_bytes = 0;
  for (Clock::time_point report = Clock::now();;) {
    for (int count = 0; count < kBurst; ++count) {
      const ssize_t size = read(link, buffer.data(), buffer.size());
      if (size < 0) break;
      if (std::cmp_less(size, kIpHeaderBytes + 4) || buffer[0] != 0x45) continue;
      Bytes packet(buffer.begin(), buffer.begin() + size);
      udp_bytes += packet[kProtocolAt] == IPPROTO_UDP ? size : 0;
      if (static_cast<double>(entropy.next()) < options.loss * 0x1p64) continue;
      uint8_t* addresses = &packet[kAddressesAt];
      std::swap_ranges(addresses, addresses + 4, addresses + 4);  // which changes no checksum
      const Clock::time_point due = Clock::now() + delay_of(packet, options);
      held.emplace(due, std::move(packet));
    }
    const Clock::time_point now = Clock::now();
    for (; !held.empty() && held.begin()->first <= now; held.erase(held.begin()))
      std::ignore = write(link, held.begin()->second.data(), held.begin()->second.size());
    if (now >= report) {
      fmt::print("{}\n", udp_bytes);
      std::fflush(stdout);
      report += 1s;
    }
    const Clock::duration wait = (held.empty() ? report : held.begin()->first) - now;
    const timespec span{0, std::clamp<Clock::duration>(wait, 0ms, 100ms).count()};
    pollfd readable{link, POLLIN, 0};
    ppoll(&readable, 1, &span, nullptr);
  }
}

}  // namespace
}  // namespace sidelink::bench

int main(int argc, char** argv) {
  sidelink::bench::Options options;
  CLI::App app("Delays the packets between the sites of a fleet on one machine.");
  app.add_option("--least-ms", options.least_ms, "The shortest round trip between two metros");
  app.add_option("--most-ms", options.most_ms, "And the longest");
  app.add_option("--sites-per-metro", options.sites_per_metro)->check(CLI::PositiveNumber);
  app.add_option("--loss", options.loss, "The share of packets that is lost")->check(CLI::Range(0.0, 1.0));
  CLI11_PARSE(app, argc, argv);
  const int link = open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  std::ranges::copy(std::string_view("wan"), request.ifr_name);
  if (ioctl(link, TUNSETIFF, &request) == 0) sidelink::bench::carry(link, options);
  std::perror("delay_line: cannot make its link");
  return 1;
}
