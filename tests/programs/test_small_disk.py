"""A relay on a read-only disk, and on a nearly full one with the 1 kB blocks that small disks get."""

import signal
import subprocess
import tempfile
from pathlib import Path

from fleet import FleetTest, until

# The mount is the relay's own, and ends with it. $3 is the room to leave, in kB.
MOUNT = """mount -o loop "$1" "$2"; rm -f "$2"/filler
if [ "$3" != all ]; then
  head -c "$3"k /dev/zero > "$2"/room
  for _ in 1 2 3; do dd if=/dev/zero bs=1k status=none >> "$2"/filler || sync -f "$2"; done
  rm "$2"/room; sync -f "$2"
fi
shift 3; exec "$@"
"""


class SmallDisk(FleetTest):
    def test_a_relay_starts_however_little_room_is_left(self) -> None:
        self.found_city(1)
        image = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm"))) / "image"
        data = self.folder / "data"
        data.mkdir()

        def on_disk(room: str) -> list[str]:
            return ["unshare", "--mount", "sh", "-ec", MOUNT, "-", str(image), str(data), room]

        subprocess.run(["/sbin/mkfs.ext4", "-q", "-b", "1024", "-m", "0", image, "8M"], check=True)
        if subprocess.run([*on_disk("all"), "true"]).returncode != 0:
            self.skipTest("a loop device needs root")
        relay, *others = [self.member("relay", site) for site in range(3)]
        for other in others:
            other.start()
        program = relay.program
        relay.program = on_disk("all") + program
        until("it is ready", relay.start().ready)
        for room_kb in (4, 12, 31, 32, 33):
            relay.stop(signal.SIGKILL)
            relay.program = on_disk(str(room_kb)) + program
            relay.start()
            until("it hears the others", lambda: relay.metric("datagrams_in_total") > 0)

    def test_a_relay_that_started_on_a_read_only_disk_saves_once_it_can(self) -> None:
        if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
            self.skipTest("a mount needs root")
        self.found_city(1)
        relay, *_ = [self.member("relay", site).start() for site in range(3)]
        until("it is ready", relay.ready)
        relay.stop(signal.SIGKILL)
        data = str(self.folder / "data" / "relay-0")
        protect = 'mount -o bind,ro "$1" "$1"; shift; exec "$@"'
        relay.program = ["unshare", "--mount", "sh", "-ec", protect, "-", data, *relay.program]
        relay.start()
        until("it says that it cannot save", lambda: "nothing is saved" in relay.log.read_text())
        assert relay.process
        subprocess.run(["nsenter", "--mount", f"--target={relay.process.pid}",
                        "mount", "-o", "remount,bind,rw", data], check=True)
        until("it is ready again", relay.ready)
