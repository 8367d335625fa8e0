#!/usr/bin/env bash
# What a real car process costs, the codec aside: bench/car/real.sh [MINUTES]. Needs root, iproute2 and nftables.
# Four cars and three relays run in network namespaces that vanish with the script. The sender's packets leave
# one by one at a radio's 24 Mbit/s, so each wakes its receivers, and each receiver loses 1% of them.
set -euo pipefail
if [[ ${1:-} != --inside ]]; then
  exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" --inside "${1:-3}"
fi
minutes=$2
sidelink=$(realpath "${SIDELINK:-$(dirname "$0")/../../build/release/sidelink}")
mount -t tmpfs tmpfs /run
folder=$(mktemp -d)
trap 'if (($? == 0)); then rm -rf "$folder"; else echo "The fleet is in $folder"; fi' EXIT
"$sidelink" init "$folder" --sites 3 --cars 4 --addresses 10.53.0.100:7400 --radio radio0 > /dev/null
cd "$folder"

ip link set lo up
ip link add name air up type bridge mcast_snooping 0
ip link add name cell up type bridge
ip address add 10.53.0.100/24 dev cell
for site in 0 1 2; do "$sidelink" relay "relay-$site.toml" > /dev/null & done
for car in 1 2 3 4; do sed "s|car\.key|car-$car.key|; s|data/car|&-$car|" car.toml > "car-$car.toml"; done
sed -i 's/^# source.*/source = "generated"\nautostart = true/' car-1.toml
echo "watch = 1" | tee -a car-[234].toml > /dev/null

for car in 1 2 3 4; do
  ip netns add "car$car"
  ip link add "air$car" up master air type veth peer name radio0 netns "car$car"
  ip link add "cell$car" up master cell type veth peer name modem0 netns "car$car"
  ip netns exec "car$car" sh -ec "
    echo 0 > /proc/sys/net/ipv6/conf/radio0/accept_dad
    ip link set lo up; ip link set radio0 gso_max_segs 1 up; ip link set modem0 up
    ip address add 10.53.0.$car/24 dev modem0
    tc qdisc add dev radio0 root tbf rate 24mbit burst 1600 limit 1000000
    nft add table inet radio; nft 'add chain inet radio fade { type filter hook input priority 0; }'
    nft add rule inet radio fade iifname radio0 meta l4proto udp numgen random mod 100 lt 1 drop"
  ip netns exec "car$car" "$sidelink" car "car-$car.toml" > /dev/null &
  pids[car]=$!
done

cpu_ns() { cat /proc/"${pids[$1]}"/task/*/schedstat | awk '{ sum += $1 } END { printf "%.0f", sum }'; }
memory_mb() { awk -v key="$2:" '$1 == key { print $2 / 1000 }' "/proc/${pids[$1]}/status"; }
metric() {
  ip netns exec "car$1" curl -s --noproxy '*' 127.0.0.1:9741/metrics | awk -v name="sidelink_car_$2" '$1 == name { print $2 }'
}

sleep 2
echo "minute  role      % of a core  resident MB  of which private  frames shown  repaired"
for minute in $(seq "$minutes"); do
  before=(0 "$(cpu_ns 1)" "$(cpu_ns 2)")
  sleep 60
  for car in 1 2; do
    printf '%6d  %-8s  %11.2f  %11.1f  %16.1f  %12.0f  %8.0f\n' "$minute" "$( ((car == 1)) && echo sender || echo receiver)" \
      "$((($(cpu_ns $car) - before[car]) / 600000))e-3" "$(memory_mb $car VmRSS)" "$(memory_mb $car RssAnon)" \
      "$(metric $car frames_shown_total)" "$(metric $car frames_repaired_total)"
  done
done
