# A load changed an array's alignment, and so a BLAS result

- **Found by** a tester of learning models, a model.
- **Symptom.** `sasum` of equal weights gave other bits for 9 of 100 actors after a failover.
- **Cause.** A save keeps the alignment of a view. NumPy allocates an owner, a temporary or a vote at any multiple of 16 bytes.
- **Fix.** Importing the package installs a NumPy allocator that aligns to 64 bytes. It wraps NumPy's own, to keep its cache, lazy zero pages and huge pages. Nodes and simulations copy the contiguous arrays of a pickled message into such memory.
- **Not chosen.** Saving an owner's alignment would leave temporaries and votes to chance.
- **Cost.** 64 bytes and about 25 ns for each array (`a + a` of 50 floats: 440 to 465 ns, in a development build), and one copy of each array in a pickled message. NumPy loads a non-contiguous array of over 1,000 bytes in a pickled message in place, so its alignment still varies.
- **Test.** `test_nodes_keep_settings_and_alignment_through_a_failover`, `test_aligned_array_keeps_its_elements_when_it_is_resized`.
