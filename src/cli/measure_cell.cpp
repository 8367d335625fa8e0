// `sidelink measure-cell`: times a cell from one modem, with no fleet, and writes a trace for `sidelink
// plan`.
#include <fmt/format.h>
#include <poll.h>

#include "base/file.h"
#include "base/frame.h"
#include "base/random.h"
#include "cli/command.h"
#include "node/io/clock.h"
#include "node/io/udp_socket.h"
#include "wire/format.h"

namespace sidelink::cli {
namespace {

// A probe is as large as a repair, both ways. An echo has another first word, so two servers cannot be made
// to answer each other.
constexpr size_t kProbeBytes = wire::kDatagramBytesMax;
constexpr uint64_t kProbeMark = 0x736c'2d70'726f'6265;
constexpr uint64_t kEchoMark = 0x736c'2d65'6368'6f21;
constexpr Duration kProbeGap = 100ms;
constexpr Duration kLostAfter = 1s;
constexpr Duration kSilenceAtStartMax = 5s;
constexpr int kEchoesEachSecondMax = 1000;

struct Options {
  std::string address;
  bool serve = false;
  std::string interface;
  std::filesystem::path out = "cell.csv";
  int seconds = 600;
};

struct Probe {
  uint64_t mark = 0;
  uint64_t run = 0;
  uint32_t number = 0;

  Bytes bytes() const {
    Bytes bytes;
    ByteWriter out(bytes);
    out.put(mark);
    out.put(run);
    out.put(number);
    bytes.resize(kProbeBytes);
    return bytes;
  }
  static Probe in(ByteView datagram) {
    ByteReader in(datagram);
    return datagram.size() == kProbeBytes ? Probe{in.get<uint64_t>(), in.get<uint64_t>(), in.get<uint32_t>()}
                                          : Probe{};
  }
};

void await(const node::UdpSocket& socket, Instant until) {
  pollfd wanted{.fd = socket.descriptor(), .events = POLLIN};
  poll(&wanted, 1, static_cast<int>(std::clamp(std::ceil(to_ms(until - node::system_now())), 0.0, 1000.0)));
}

int serve(node::UdpSocket& socket, Duration span) {
  fmt::print("Echoing probes on {} for {:.0f} s.\n", to_string(socket.local_address()), to_seconds(span));
  std::fflush(stdout);
  Instant second = kLongAgo;
  int echoes = 0;
  for (const Instant end = node::system_now() + span; node::system_now() < end; await(socket, end)) {
    if (node::system_now() - second >= 1s) std::tie(second, echoes) = std::pair(node::system_now(), 0);
    for (const node::Arrival& each : socket.receive().arrivals) {
      const Probe probe = Probe::in(each.bytes);
      if (probe.mark == kProbeMark && ++echoes <= kEchoesEachSecondMax)
        socket.send(each.from, Probe{kEchoMark, probe.run, probe.number}.bytes());
    }
    socket.flush();
  }
  return kExitOk;
}

// Each probe's round trip, or kLostAfter. Nothing if the server is not heard at first.
std::vector<Duration> time_probes(node::UdpSocket& socket, const Address& server, size_t count) {
  const uint64_t run = SystemEntropy().next();
  const Instant start = node::system_now();
  std::vector<Instant> sent;
  std::vector<Duration> trips(count, kLostAfter);
  bool heard = false;
  for (Instant due = start; sent.size() < count || node::system_now() < due; await(socket, due)) {
    for (const node::Arrival& each : socket.receive().arrivals) {
      const Probe echo = Probe::in(each.bytes);
      if (echo.mark != kEchoMark || echo.run != run || echo.number >= sent.size()) continue;
      trips[echo.number] = std::clamp(each.at - sent[echo.number], 0us, trips[echo.number]);
      heard = true;
    }
    if (!heard && node::system_now() - start > kSilenceAtStartMax) break;
    if (sent.size() == count || node::system_now() < due) continue;
    socket.send(server, Probe{kProbeMark, run, static_cast<uint32_t>(sent.size())}.bytes());
    sent.push_back(node::system_now());
    socket.flush();
    due = std::max(due, sent.back() - kProbeGap / 2) + (sent.size() < count ? kProbeGap : kLostAfter);
  }
  return heard ? trips : std::vector<Duration>();
}

Result<> write_trace(const std::filesystem::path& path, const std::vector<Duration>& trips) {
  std::string text = "time_ms,delay_ms\n";
  for (size_t i = 0; i <= trips.size(); ++i)
    text +=
        fmt::format("{},{:.2f}\n", i * (kProbeGap / 1ms), to_ms(trips[std::min(i, trips.size() - 1)]) / 2);
  return write_file_atomically(path, text);
}

Result<int> measure(node::UdpSocket& socket, const Address& server, const Options& options) {
  if (!is_destination(server)) return fail("{} is no server's address", options.address);
  if (const auto folder = std::filesystem::absolute(options.out).parent_path();
      access(folder.c_str(), W_OK) != 0)
    return fail("{}: {}", folder.string(), last_error());
  const auto count = static_cast<size_t>(options.seconds * 1s / kProbeGap);
  fmt::print("Probing {} for {} s, which uses {:.1f} MB.\n", options.address, options.seconds,
             static_cast<double>(2 * count * (kProbeBytes + kIpv6HeaderBytes)) / 1e6);
  std::fflush(stdout);
  std::vector<Duration> trips = time_probes(socket, server, count);
  if (trips.empty()) {
    fmt::print(
        "Nothing came back. Run `sidelink measure-cell --serve` there, and let UDP of {} bytes through.\n",
        kProbeBytes);
    return kExitFailed;
  }
  if (const Result<> written = write_trace(options.out, trips); !written) return fail(written.error());
  std::ranges::sort(trips);
  const auto leg_ms = [&](size_t percent) { return to_ms(trips[(trips.size() - 1) * percent / 100]) / 2; };
  fmt::print(
      "One way takes {:.1f} ms at least, {:.1f} at the median and {:.1f} at p95. {} of {} probes were "
      "lost.\n",
      leg_ms(0), leg_ms(50), leg_ms(95), std::ranges::count(trips, kLostAfter), count);
  fmt::print("Give {} to `sidelink plan --cell`.\n", options.out.string());
  return kExitOk;
}

Result<int> run(const Options& options) {
  const Result<Address> address = parse_address(options.address);
  if (!address) return fail(address.error());
  const auto socket = node::UdpSocket::open({.bind = options.serve ? *address : Address{},
                                             .interface = options.interface,
                                             .billed = true,
                                             .serves = options.serve});
  if (!socket) return fail(socket.error());
  return options.serve ? serve(**socket, options.seconds * 1s) : measure(**socket, *address, options);
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("address", options->address, "The server's IP address and UDP port")->required();
  CLI::Option* out = app.add_option("--out", options->out, "The trace to write")->capture_default_str();
  app.add_flag("--serve", options->serve, "Be the server, where a relay would stand")->excludes(out);
  app.add_option("--interface", options->interface, "The modem's, such as wwan0");
  app.add_option("--seconds", options->seconds, "How long to probe, or to serve")
      ->check(CLI::Range(1, 7 * 86'400))
      ->capture_default_str();
  return [options] { return run(*options); };
}

const Registration kRegistration({"measure-cell",
                                  "Time a cell from one modem, as a trace for `sidelink plan`",
                                  "sidelink measure-cell --serve 0.0.0.0:7400 --seconds 3600\n"
                                  "  sidelink measure-cell 192.0.2.1:7400 --interface wwan0",
                                  define});

}  // namespace
}  // namespace sidelink::cli
