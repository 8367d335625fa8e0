#include "node/relay/steering.h"

#include <linux/filter.h>

#include "node/io/socket_options.h"
#include "wire/format.h"

namespace sidelink::node {
namespace {

using wire::first_byte;
using wire::Kind;

constexpr uint32_t kStreamsEnd = 5;  // where its last four bytes begin. The first two are a day

}  // namespace

std::optional<size_t> worker_of(ByteView datagram, size_t workers) {
  if (datagram.size() < kStreamsEnd + sizeof(uint32_t) || datagram[0] < first_byte(Kind::kAttach) ||
      datagram[0] > first_byte(Kind::kAnswerUp))
    return {};
  return ByteReader(datagram.subspan(kStreamsEnd)).get<uint32_t>() % workers;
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
      BPF_STMT(BPF_LD | BPF_ABS, kStreamsEnd),
      BPF_STMT(BPF_ALU | BPF_MOD, static_cast<uint32_t>(workers)),
      BPF_STMT(BPF_ALU | BPF_MUL, 2),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_RET | BPF_A, 0),
  });
  if (set_option(socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, sock_fprog{program.size(), program.data()}))
    return {};
  return fail("the kernel cannot steer datagrams: {}", last_error());
}

}  // namespace sidelink::node
