# Bug 1583: `cluster status` failed at a node with a P-521 certificate

**Found by** the tester of storage and access control, a model, at 94ced6fb. **Fixed.**

**How it showed.** The node served all other clients, but `cluster status --topology` called it unresponsive, with a failed handshake. A rolling upgrade waits for that command.

**Cause.** That command alone used Conscrypt instead of the JDK's TLS, [for speed](thousand-nodes.md#status). With Conscrypt the handshake fails for this curve; its ClientHello was not inspected.

**Fix.** The command uses the JDK's TLS, like every other tool, and the dependency is gone. A second attempt with the JDK would have kept the speed, but also a second TLS stack with its own limits. Refusing the curve would have broken nodes that work.

**Cost.** By the earlier measurement, the status of 102 nodes takes 2.5 s instead of 1.2 to 1.7 on two cores, and that of 939 takes 6.6 s instead of 2.5 to 2.9. It was not measured again.

**Test.** `OwnCertificateEndToEndTest.statusReachesANodeWithTheCurveP521` fails without the fix. The tester's script passes.
