// Asks for the kernel's word that a driver has taken a datagram, and reads it.
#pragma once

#include <atomic>
#include <vector>

#include "base/bytes.h"
#include "base/descriptor.h"

namespace sidelink::node {

inline constexpr int kStampNumberItem = 81;  // SCM_TS_OPT_ID, which older headers lack

// From now on this socket's stamps have only the number that each send gives in that item. They cost half as
// much as copies, and `net.core.tstamp_allow_data = 0` does not forbid them. False if the kernel cannot.
bool number_stamps(const Descriptor& socket);
// Tests clear it to go the way of a kernel before 6.13.
inline std::atomic<bool> may_number_stamps = true;

// Both empty the socket's queue of errors. Among the copies may be ICMP errors.
void read_stamp_numbers(const Descriptor& socket, std::vector<uint32_t>& out);
void read_stamp_copies(const Descriptor& socket, std::vector<Bytes>& out);

}  // namespace sidelink::node
