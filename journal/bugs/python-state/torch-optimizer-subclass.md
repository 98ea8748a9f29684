# A subclass of `torch.optim.Optimizer` suspended its actor

- **Found by** a model that tested Python models (`pymodel`).
- **Symptom.** The error named the global `GradientDescent.step`. A global `HashingVectorizer` failed in the same way.
- **Cause.** The first instance wraps the class's `step`, and the vectorizer adds a private attribute.
- **Fix.** The watch accepts that wrapper, and a new private attribute that the object's library names.
- **Tests.** `optional/test_torch_settings.py`, and the ordinary uses in `test_globals.py`.
