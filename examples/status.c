// Watches a car for three seconds, from C, and says each second how that is going: status CONFIG CAR
// Build it with: cc status.c $(pkg-config --cflags --libs sidelink) -o status
#include <sidelink/sidelink.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 3) {
    fputs("usage: status CONFIG CAR\n", stderr);
    return 2;
  }
  static const char* const kStates[] = {"waiting", "joining", "watching", "refused"};
  const SidelinkViewer viewer = {0};
  SidelinkVehicle* vehicle = sidelink_open(argv[1]);
  bool ok = vehicle != NULL && sidelink_watch(vehicle, (uint32_t)strtoul(argv[2], NULL, 10), &viewer);
  for (int second = 0; ok && second < 3; ++second) {
    sleep(1);
    SidelinkStatus status;
    ok = sidelink_status(vehicle, &status);
    if (!ok) break;
    const SidelinkWatchStatus* watch = &status.watches[0];
    printf("car %u: %s, %s. %s\n", watch->car, kStates[watch->state], watch->view_lost ? "no view" : "a view",
           watch->reason);
  }
  if (!ok) fprintf(stderr, "%s\n", sidelink_error());
  sidelink_close(vehicle);
  return ok ? 0 : 2;
}
