// For a direct radio whose maker's software opens the sockets, as C-V2X modules' does.
#pragma once

#include "sidelink/sidelink.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

// Three UDP sockets, of IPv6 or IPv4. They stay the caller's, to close after sidelink_close(). Until then
// nothing else may read receive_socket.
typedef struct SidelinkRadio {  // NOLINT(modernize-use-using): this header is C.
  int video_socket;             // connected: the flow with a reservation
  int message_socket;           // connected: the event flow, for feedback, requests and resends
  int receive_socket;           // bound: it gets what other cars send on both
  size_t payload_bytes_max;     // of one datagram, without IP and UDP. Under 1,232 is refused
  // Asks for a reservation of so many bytes each period, headers included, when video begins and when it
  // changes. The same values again mean that its slots collide, and should be picked anew. It is called on
  // the network's thread, so it must not wait or call this library. It may be NULL.
  void (*on_reserve)(void* context, int64_t period_ns, size_t bytes);
  void* context;
} SidelinkRadio;

// Like sidelink_open(), but opens no socket for the direct link, so [direct] needs no interface or peers.
SidelinkVehicle* sidelink_open_on_radio(const char* config_path, const SidelinkRadio* radio);

// Says why that radio cannot send, such as "no GNSS timing", or NULL once it can again. Meanwhile the car
// gives it nothing, and reports the cause. Its busy ratio goes to sidelink_set_channel_busy().
bool sidelink_set_radio_suspended(SidelinkVehicle* vehicle, const char* cause);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
