# A removed recorder's rows were not exported

- **Found by** a tester of the area `reports`, which was a model.
- **Symptom.** After an upgrade that removed or renamed a recorder, the export lacked its stored rows, and had those in the cluster as `encoded_hex`.
- **Cause.** The streams and the kind of each table came from the current code.
- **Fix.** The streams are also the directories in `outputs/`. A client `recorder-NAME` whose messages all decode as rows is a recording, with or
  without a declaration. A cut can have a client's messages before its name, so they are spooled first and rendered last.
- **Tests.** `test_rows_outlast_the_declaration_of_their_recorder`.
