#include "node/relay/steering.h"

#include <linux/filter.h>

#include "node/io/socket_options.h"
#include "wire/format.h"

namespace sidelink::node {
namespace {

using wire::first_byte;
using wire::Kind;

constexpr uint32_t kUdpHeaderBytes = 8;  // which a filter sees, and a steering program does not

// Where the last four bytes of the source's address are in each family's header.
constexpr uint32_t kIpHeader = SKF_NET_OFF;
constexpr uint32_t kIpv4Host = kIpHeader + 12;
constexpr uint32_t kIpv6Host = kIpHeader + 20;

// These begin and end with the stream's key in the accumulator.
void add_bars(std::vector<sock_filter>& program, std::span<const relay::DoorRule::Bar> bars) {
  for (const auto& [stream_key, host] : bars) {
    program.insert(program.end(), {
                                      BPF_JUMP(BPF_JMP | BPF_JEQ, stream_key, 0, 8),
                                      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kIpHeader),
                                      BPF_JUMP(BPF_JMP | BPF_JGE, 6 << 4, 2, 0),
                                      BPF_STMT(BPF_LD | BPF_ABS, kIpv4Host),
                                      BPF_STMT(BPF_JMP | BPF_JA, 1),
                                      BPF_STMT(BPF_LD | BPF_ABS, kIpv6Host),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ, host, 0, 1),
                                      BPF_STMT(BPF_RET, 0),
                                      BPF_STMT(BPF_LD | BPF_IMM, stream_key),
                                  });
  }
}

}  // namespace

std::optional<size_t> worker_of(ByteView datagram, size_t workers) {
  const std::optional<uint32_t> key = relay::stream_key_of_uplink(datagram);
  return key ? std::optional(*key % workers) : std::nullopt;
}

// The program gives a socket's place. It gives 0 if it reads past the datagram's end.
Result<> steer(const Descriptor& socket, size_t workers) {
  auto program = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JGE, first_byte(Kind::kAttach), 0, 1),
      BPF_JUMP(BPF_JMP | BPF_JGT, first_byte(Kind::kAnswerUp), 0, 1),
      BPF_STMT(BPF_RET, 0),
      BPF_STMT(BPF_LDX | BPF_IMM, 2),
      BPF_JUMP(BPF_JMP | BPF_JEQ, first_byte(Kind::kUpload), 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, first_byte(Kind::kRelease), 1, 0),
      BPF_STMT(BPF_LDX | BPF_IMM, 1),
      BPF_STMT(BPF_LD | BPF_ABS, relay::kStreamKeyOffset),
      BPF_STMT(BPF_ALU | BPF_MOD, static_cast<uint32_t>(workers)),
      BPF_STMT(BPF_ALU | BPF_MUL, 2),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_RET | BPF_A, 0),
  });
  if (set_option(socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, sock_fprog{program.size(), program.data()}))
    return {};
  return fail("the kernel cannot steer datagrams: {}", last_error());
}

void filter(const Descriptor& socket, const relay::DoorRule& rule) {
  if (rule.admits_all()) return void(set_option(socket, SOL_SOCKET, SO_DETACH_FILTER, 0));
  std::vector<sock_filter> program{BPF_STMT(BPF_LD | BPF_ABS, kUdpHeaderBytes + relay::kStreamKeyOffset)};
  add_bars(program, rule.bars);
  program.insert(program.end(), {
                                    BPF_STMT(BPF_ALU | BPF_MUL, rule.factor),
                                    BPF_STMT(BPF_ALU | BPF_SUB, rule.start),
                                    BPF_JUMP(BPF_JMP | BPF_JGT, rule.last_place_to_attach, 0, 4),
                                    BPF_JUMP(BPF_JMP | BPF_JGT, rule.last_place, 2, 0),
                                    BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kUdpHeaderBytes),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ, first_byte(Kind::kAttach), 0, 1),
                                    BPF_STMT(BPF_RET, 0),
                                    BPF_STMT(BPF_RET, UINT32_MAX),
                                });
  // An older filter that stayed would shed streams for good.
  if (!set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER,
                  sock_fprog{static_cast<uint16_t>(program.size()), program.data()}))
    set_option(socket, SOL_SOCKET, SO_DETACH_FILTER, 0);
}

}  // namespace sidelink::node
