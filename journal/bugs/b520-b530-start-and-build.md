# B520, B521, B528 to B531: the start, the units and the build

**B520.** Recovery kept one segment open for each replica, and synced it whenever the next frame belonged to another. The padding of each page
repeats frames of older segments, so that happened thousands of times. Zeroing the padding would cost the commit path, and not help an existing log.
Keeping every segment open would exceed the budget of descriptors. Recovery now groups the frames of each 16 MiB by segment, and syncs each file once at the end.

**B521.** The digest of each release starts with the exchange file, so one pass and a copy of the hash's state serve all releases and replicas. The digests are unchanged.

**B528.** `%d` wrote the state machine version in Arabic digits, which ISO 8859-1 stored as `?`. About 110 calls of that kind exist, and the frozen releases and the
libraries have more that cannot be edited. So every program sets the root locale, which `ModuleDependencyTest` checks. The client and the protocol run in
a member's JVM, so Error Prone's `DefaultLocale` forbids such calls there. A directory that was marked with `?` opens as one of an earlier release.

**B529.** A unit's paths now come from the topology as its host reads it, so a relative path outside the state directory is right too.
A node creates its replicas' directories, so their parent is the writable path.

**B530.** With `--release 17`, javac 25 warns about `ExtendedOpenOption`, and no annotation suppresses that, so reflection reads it. `--enable-native-access`, which
JDK 17 accepts too, ends JNA's warning.

**B531.** The archive has the jars of the verifier and the model check beside the main one, and they share its libraries. The benchmarks measure a build against others, and stay in the clone.
