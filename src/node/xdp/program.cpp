#include "node/xdp/program.h"

#include <ifaddrs.h>
#include <linux/if_link.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>
#include <sys/syscall.h>

#include <cstring>

#include "node/io/socket_address.h"
#include "node/xdp/assembler.h"
#include "node/xdp/frames.h"
#include "wire/format.h"

namespace sidelink::node::xdp {
namespace {

using enum Assembler::Register;
using wire::first_byte;
using wire::Kind;

constexpr size_t kAddressesMax = 256;  // the sockets serve any further ones

struct Rule {
  uint32_t factor = 0;
  uint32_t start = 0;
  uint32_t last_place = 0;
  uint32_t bar_count = 0;
  std::array<uint64_t, relay::DoorRule::kBarsMax> bars{};  // each a stream's key, and below it a host
};

// What lasts across the program's calls.
constexpr auto kContext = kR6;
constexpr auto kUdp = kR7;
constexpr auto kHost = kR8;  // the last four bytes of the source's address
constexpr auto kKey = kR9;
constexpr int kAddressOnStack = -16;
constexpr int kWorkerOnStack = -20;

constexpr int kIp = kEthernetBytes;
constexpr int kBytesRead = kUdpBytes + relay::kStreamKeyOffset + sizeof(uint32_t);

// Both begin with the frame in kR2 and its end in kR3. They set kUdp and kHost, and put the destination on
// the stack, as an Address has it.
void find_udp(Assembler& code, int ip_bytes, int protocol_at, int host_at) {
  code.point(kUdp, kR2, kIp + ip_bytes);
  code.point(kR1, kUdp, kBytesRead);
  code.jump_if(kR1, BPF_JGT, kR3, "pass");
  code.load<uint8_t>(kR1, kR2, kIp + protocol_at);
  code.jump_if(kR1, BPF_JNE, int{IPPROTO_UDP}, "pass");
  code.load_big_endian<uint32_t>(kHost, kR2, kIp + host_at);
}

void read_ipv4(Assembler& code) {
  find_udp(code, sizeof(iphdr), offsetof(iphdr, protocol), offsetof(iphdr, saddr));
  code.load<uint8_t>(kR1, kR2, kIp);
  code.jump_if(kR1, BPF_JNE, int{IPVERSION << 4 | sizeof(iphdr) / 4}, "pass");
  code.load_big_endian<uint16_t>(kR1, kR2, kIp + offsetof(iphdr, frag_off));
  code.jump_if(kR1, BPF_JSET, IP_MF | IP_OFFMASK, "pass");
  code.move(kR1, 0);
  code.store<uint64_t>(kStack, kAddressOnStack, kR1);
  code.move(kR1, static_cast<int>(htonl(UINT16_MAX)));
  code.store<uint32_t>(kStack, kAddressOnStack + 8, kR1);
  code.load<uint32_t>(kR1, kR2, kIp + offsetof(iphdr, daddr));
  code.store<uint32_t>(kStack, kAddressOnStack + 12, kR1);
}

void read_ipv6(Assembler& code) {
  find_udp(code, sizeof(ip6_hdr), offsetof(ip6_hdr, ip6_nxt), offsetof(ip6_hdr, ip6_src) + 12);
  for (const int half : {0, 8}) {
    code.load<uint64_t>(kR1, kR2, kIp + offsetof(ip6_hdr, ip6_dst) + half);
    code.store<uint64_t>(kStack, kAddressOnStack + half, kR1);
  }
}

void read_headers(Assembler& code) {
  code.move(kContext, kR1);
  code.load<uint32_t>(kR2, kContext, offsetof(xdp_md, data));
  code.load<uint32_t>(kR3, kContext, offsetof(xdp_md, data_end));
  code.point(kR1, kR2, kIp);
  code.jump_if(kR1, BPF_JGT, kR3, "pass");
  code.load_big_endian<uint16_t>(kR1, kR2, offsetof(ether_header, ether_type));
  code.jump_if(kR1, BPF_JEQ, ETHERTYPE_IPV6, "ipv6");
  code.jump_if(kR1, BPF_JNE, ETHERTYPE_IP, "pass");
  read_ipv4(code);
  code.jump("udp");
  code.place("ipv6");
  read_ipv6(code);
  code.place("udp");
}

// The entry is then in kResult.
void look_up(Assembler& code, const Descriptor& map, int key_on_stack) {
  code.name_map(kR1, map);
  code.point(kR2, kStack, key_on_stack);
  code.call(BPF_FUNC_map_lookup_elem);
  code.jump_if(kResult, BPF_JEQ, 0, "pass");
}

void take_only_uplinks(Assembler& code, uint16_t port, const Descriptor& addresses) {
  code.load_big_endian<uint16_t>(kR1, kUdp, offsetof(udphdr, dest));
  code.jump_if(kR1, BPF_JNE, int{port}, "pass");
  code.load_big_endian<uint16_t>(kR1, kUdp, offsetof(udphdr, len));
  code.jump_if(kR1, BPF_JLT, kBytesRead, "pass");
  code.jump_if(kR1, BPF_JGT, int{kUdpBytes + wire::kDatagramBytesMax}, "pass");
  code.load<uint8_t>(kR1, kUdp, kUdpBytes);
  code.jump_if(kR1, BPF_JLT, int{first_byte(Kind::kAttach)}, "pass");
  code.jump_if(kR1, BPF_JGT, int{first_byte(Kind::kAnswerUp)}, "pass");
  look_up(code, addresses, kAddressOnStack);
}

void apply_door(Assembler& code, int workers, const Descriptor& rules) {
  code.load_big_endian<uint32_t>(kKey, kUdp, kUdpBytes + relay::kStreamKeyOffset);
  code.move(kR1, kKey);
  code.compute32(BPF_MOD, kR1, workers);
  code.store<uint32_t>(kStack, kWorkerOnStack, kR1);
  look_up(code, rules, kWorkerOnStack);
  code.load<uint32_t>(kR1, kResult, offsetof(Rule, factor));
  code.compute32(BPF_MUL, kR1, kKey);
  code.load<uint32_t>(kR2, kResult, offsetof(Rule, start));
  code.compute32(BPF_SUB, kR1, kR2);
  code.load<uint32_t>(kR2, kResult, offsetof(Rule, last_place));
  code.jump_if(kR1, BPF_JGT, kR2, "drop");
  code.compute(BPF_LSH, kKey, 32);
  code.compute(BPF_OR, kKey, kHost);
  code.load<uint32_t>(kR1, kResult, offsetof(Rule, bar_count));
  for (int bar = 0; bar < int{relay::DoorRule::kBarsMax}; ++bar) {
    code.jump_if(kR1, BPF_JLE, bar, "admitted");
    code.load<uint64_t>(kR2, kResult, offsetof(Rule, bars) + bar * sizeof(uint64_t));
    code.jump_if(kR2, BPF_JEQ, kKey, "drop");
  }
  code.place("admitted");
}

void redirect(Assembler& code, const Descriptor& sockets) {
  code.load<uint32_t>(kR2, kContext, offsetof(xdp_md, rx_queue_index));
  code.name_map(kR1, sockets);
  code.move(kR3, int{XDP_PASS});  // if there is no such socket
  code.call(BPF_FUNC_redirect_map);
  code.exit();
  for (const auto& [label, verdict] : {std::pair("pass", XDP_PASS), std::pair("drop", XDP_DROP)}) {
    code.place(label);
    code.move(kResult, static_cast<int>(verdict));
    code.exit();
  }
}

uint64_t pointer(const void* place) { return reinterpret_cast<uintptr_t>(place); }

// The kernel wants every byte that a command does not use to be zero.
int command(bpf_cmd which, const auto& fill) {
  bpf_attr arguments;
  std::memset(&arguments, 0, sizeof arguments);
  fill(arguments);
  return static_cast<int>(syscall(SYS_bpf, which, &arguments, sizeof arguments));
}

Descriptor make_map(bpf_map_type type, size_t key_bytes, size_t value_bytes, size_t entries) {
  return Descriptor(command(BPF_MAP_CREATE, [&](bpf_attr& map) {
    map.map_type = type;
    map.key_size = key_bytes;
    map.value_size = value_bytes;
    map.max_entries = entries;
  }));
}

// Without a value, it deletes the entry.
bool change(const Descriptor& map, const void* key, const void* value) {
  return command(value != nullptr ? BPF_MAP_UPDATE_ELEM : BPF_MAP_DELETE_ELEM, [&](bpf_attr& entry) {
           entry.map_fd = map.get();
           entry.key = pointer(key);
           entry.value = pointer(value);
         }) == 0;
}

std::set<std::array<uint8_t, 16>> own_addresses(const Address& listen) {
  std::set<std::array<uint8_t, 16>> own;
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) return own;
  for (const ifaddrs* each = list; each != nullptr; each = each->ifa_next) {
    const int family = each->ifa_addr != nullptr ? each->ifa_addr->sa_family : AF_UNSPEC;
    if (family != AF_INET && (family != AF_INET6 || is_ipv4(listen))) continue;
    SocketAddress name{};
    std::memcpy(&name, each->ifa_addr, family == AF_INET ? sizeof name.v4 : sizeof name.v6);
    const Address address = from_socket_address(name);
    if (is_loopback(address) || is_link_local(address)) continue;
    if (!is_destination(listen) || address.ip == listen.ip) own.insert(address.ip);
  }
  freeifaddrs(list);
  return own;
}

}  // namespace

Result<Program> Program::load(const Address& listen, size_t workers, size_t queues) {
  Program made(listen);
  made.addresses_ = make_map(BPF_MAP_TYPE_HASH, sizeof listen.ip, 1, kAddressesMax);
  made.rules_ = make_map(BPF_MAP_TYPE_ARRAY, sizeof(uint32_t), sizeof(Rule), workers);
  made.sockets_ = make_map(BPF_MAP_TYPE_XSKMAP, sizeof(uint32_t), sizeof(int), queues);
  if (!made.addresses_ || !made.rules_ || !made.sockets_)
    return fail("the kernel refuses the program's tables: {}", last_error());
  Assembler code;
  read_headers(code);
  take_only_uplinks(code, listen.port, made.addresses_);
  apply_door(code, static_cast<int>(workers), made.rules_);
  redirect(code, made.sockets_);
  made.program_ = Descriptor(command(BPF_PROG_LOAD, [&](bpf_attr& program) {
    program.prog_type = BPF_PROG_TYPE_XDP;
    program.insn_cnt = code.code().size();
    program.insns = pointer(code.code().data());
    program.license = pointer("Apache-2.0");  // it calls no helper that is kept for the GPL
    std::strcpy(program.prog_name, "sidelink");
  }));
  if (!made.program_)
    return fail("the kernel refuses the program: {}. Before Linux 6.6, that also takes CAP_PERFMON",
                last_error());
  for (size_t worker = 0; worker < workers; ++worker) made.admit(worker, {});
  return made;
}

Result<> Program::steer(uint32_t queue, const Descriptor& socket) const {
  const int descriptor = socket.get();
  if (change(sockets_, &queue, &descriptor)) return {};
  return fail("the kernel refuses a socket for the program: {}", last_error());
}

// The kernel's own stand-in for a driver's XDP would give it several datagrams merged into one.
Result<> Program::attach(unsigned interface) {
  const int attachment = command(BPF_LINK_CREATE, [&](bpf_attr& link) {
    link.link_create.prog_fd = program_.get();
    link.link_create.target_ifindex = interface;
    link.link_create.attach_type = BPF_XDP;
    link.link_create.flags = XDP_FLAGS_DRV_MODE;
  });
  if (attachment < 0 && (errno == EBUSY || errno == EEXIST)) return fail("it has another XDP program");
  if (attachment < 0) return fail("its driver refuses XDP, as many do with a large MTU: {}", last_error());
  attachment_ = Descriptor(attachment);
  return {};
}

void Program::admit(size_t worker, const relay::DoorRule& rule) const {
  Rule entry{rule.factor, rule.start, rule.last_place};
  for (const auto& [stream_key, host] : rule.bars)
    entry.bars.at(entry.bar_count++) = uint64_t{stream_key} << 32 | host;
  const auto key = static_cast<uint32_t>(worker);
  change(rules_, &key, &entry);
}

void Program::follow_addresses() {
  const auto before = std::exchange(own_, own_addresses(listen_));
  for (const auto& ip : before)
    if (!own_.contains(ip)) change(addresses_, ip.data(), nullptr);
  for (const auto& ip : own_) change(addresses_, ip.data(), "");
}

}  // namespace sidelink::node::xdp
