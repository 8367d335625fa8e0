# An archive and an image from Debian 12's build

**The problem.** On Debian 13 the package lacks eight dependencies, and cars run Ubuntu 22.04 or Yocto. Relays could not be pods, since each needed a file of its own and a signal.

**Decision.** The release build is packed with Debian's own shared libraries, found through an RPATH. So the archive holds the very code that the tests ran, and there is no second build.

Of 45 libraries and our three files, one needed more than glibc 2.35: `libstdc++`, for `arc4random`. It is linked again from the compiler's archive, with that function inside.
The result lacks 61 symbols that are kept only for programs from old compilers. The script refuses to pack anything that needs a newer glibc.

| option | why it lost |
| --- | --- |
| Link statically | Not built. The library must stay shared, two dependencies are under the LGPL, and Debian has no static form of several. |
| Ship glibc and its loader too | It works for programs, and is what the image does. It cannot work for a library inside a car's own program. |
| Use the host's `libstdc++` | Not built. Ubuntu 22.04's would do, but Yocto's release with glibc 2.35 has GCC 11's. |
| Build everything again in an older root | Not built. It doubles CI's compiling, and needs other versions of most libraries. |
| `libstdc++_pic.a`, which Debian ships for this | It does not link, because it leaves out `istream::ignore`. The plain archive is position-independent too. |

glibc 2.34 was tried, and is not enough: our programs need 2.35 of `libm`, and `libgcc_s` of `libc`. No system with 2.35 itself was at hand.

The archive is 26 MB, and the image 21 MB. `umoci` writes the image, from a layer that `tar` makes, so owners can be set without root.

## Noticing a changed file

A relay looks at its three files once a second, on the thread that reloads them, and acts when two looks in a row agree. `inotify` would have to follow each link of a Secret's volume, and misses changes on network file systems.

The first plan was to watch everywhere. But the manual says that the key commands and an editor change only the fleet's folder until `apply`, and a trial's relays run from that folder. So nothing beside `fleet.key` is watched.
