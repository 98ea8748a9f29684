# A hook whose pool tasks wait and then send cannot resume (open)

- **Found by** a tester of the area `workers`, which was a model.
- **Symptom.** Each `asyncio.to_thread` task waited and then sent. Each driver of the resumption failed. Release `606d2c2` resumes the hook,
  but skips open waits.
- **Cause, by the code.** A thread's state outlasts its task. The previous task's recipient makes a new wait presumed ended, and the new message
  after it is refused. A thread with a new message also returns to the pool, and blocks in another task's wait.
- **Why it is open.** No fix was tried.
- **Test.** The expected failure of `unreached-wait-is-skipped.md` shows the first cause. The second has no test.
