# A progress thread kept a fixed run from resuming

Found by a tester, which was a model, in the test area `launch`. The hook and a progress thread read the same actor. After a
handler was fixed, the hook got a stale state and its input was refused.

## Cause

After a change of the code, sites are not compared, and nothing else said which thread had made a read.

## Fix

A call's key has the role of its thread: the hook's own, or a worker's outermost function in Python, or whether the worker
has sent input in Rust. A read gets another role's value only if there is no other. A thread that sends nothing may make
any number of reads, and each thread counts its own waits.

## Test

`test_changed_code_resumes_with_a_progress_thread` in `python/tests/test_replay_threads.py`.
