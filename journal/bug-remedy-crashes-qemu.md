# The remedy that `status` advised crashed QEMU

**Found by** an independent tester (a model) of vhost-user guests.

**How it showed.** A gateway died while QEMU 7.2 reconnected. The guest stalled, `status` advised a pause and resume, and the
resume ended QEMU with SIGSEGV.

**Cause.** QEMU before 9.1 reconnects without a handshake in two states. After a loss with a stopped device, a resume repairs
it. After a failed handshake, a resume uses a cleared device. The connection looks the same.

**Fix.** The gateway advises the pause only with evidence that the last handshake was complete, and otherwise a restart. The
evidence is an empty `.handshake` file in the socket directory, written once the owner reads the configuration or starts a ring.
A new process removes the files before it listens, and each is valid for one connection. So a process that dies before it has
accepted anything leaves none.

My first version assumed that worker jobs run in order. They do not, and `SocketsExistOnlyWhileTheVolumeIsAttached` found a
leftover file.

**Test.** `HandshakeEvidenceIsValidForOneConnectionOfOneProcess` covers the file.
`test_guest_survives_a_kill_while_it_is_paused` needs the first advice.
`test_guest_survives_the_death_of_its_gateway_during_a_reconnection` asserts the second, and then fails as expected.

**Cost and limits.** The guest still stalls, which only QEMU or a listener that outlives the gateway can prevent. After two
restarts within 5 s, a failed reload, or an upgrade from release 0.3.0, the advice is a restart even if a pause would do.
