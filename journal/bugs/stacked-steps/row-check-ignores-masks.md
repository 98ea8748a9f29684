# The row check missed rows that mixed only a mask

**Found by** a model that tested stacked steps in a `Simulation`.

**Symptom.** A handler emitted `np.ma` arrays whose masks depended on the other rows, and passed.

**Cause.** Arguments and votes were compared after `np.asarray`, which drops the mask.

**Fix.** The mask is compared too, also inside a list or a tuple.

**Test.** `test_mixed_mask_of_an_output_is_found`.
