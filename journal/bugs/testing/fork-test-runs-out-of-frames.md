# A test of held steps had too few frames to block its second launch

**Found by** CI: in `test_caused_message_that_waits_for_held_steps_fails_each_launch`, the second launch finished instead of failing. Its result was right: every gain applied at the checkpoint's step.

**Probable cause, not traced.** After a restore, the sensor handles frames until the cells pause it again. Of 70 frames, so few were left that it could handle all, so no message waited.

**Fix.** The test sends 150 frames, with the same assertions. With 28 copies at once, 11 of 14 failed with 70 frames, and none of 14 with 150. Whether release `0bea083a` fails as often was not measured.
