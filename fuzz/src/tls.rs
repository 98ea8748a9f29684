//! The TLS record layer, between two sessions in memory.

use std::mem;
use std::sync::LazyLock;

use arbitrary::{Arbitrary, Unstructured};
use seqmail::fuzzing::{BufferedSession, TlsConfig, generate_credentials};

use crate::edit::{Edit, apply_edits};

const APPLICATION_DATA: u8 = 23;
/// The header and the tag.
const RECORD_OVERHEAD_BYTES: usize = 21;

static CONFIG: LazyLock<TlsConfig> = LazyLock::new(|| {
    let (certificate, private_key) = generate_credentials().unwrap();
    TlsConfig::new(&certificate, &private_key).unwrap()
});

#[derive(Arbitrary, Debug)]
struct Input {
    is_client_sending: bool,
    read_bytes: u8,
    /// Applies to the sender's first flight.
    handshake_edit: Option<Edit>,
    ciphertext_edits: Vec<Edit>,
    /// Each is a record's content, its type and its padding.
    plaintexts: Vec<Vec<u8>>,
}

pub fn fuzz_tls_records(input: &[u8]) {
    let Ok(input) = Input::arbitrary_take_rest(Unstructured::new(input)) else { return };
    let read_bytes = usize::from(input.read_bytes) + 1;
    let [mut sender, mut receiver] = [input.is_client_sending, !input.is_client_sending]
        .map(|is_client| if is_client { CONFIG.start_client() } else { CONFIG.start_server() })
        .map(|session| BufferedSession::new(session.unwrap()));
    let mut handshake_edit = input.handshake_edit.as_ref();
    for _ in 0..3 {
        if let Some(edit) = handshake_edit.take_if(|_| !sender.response.is_empty()) {
            edit.apply(&mut sender.response);
        }
        receive_bytes(&mut receiver, &mem::take(&mut sender.response), read_bytes);
        receive_bytes(&mut sender, &mem::take(&mut receiver.response), read_bytes);
    }
    let mut is_valid = input.handshake_edit.is_none();
    let Some(records) = sender.session.get_record_layer() else {
        return assert!(!is_valid, "an intact handshake failed");
    };

    let (mut ciphertext, mut expected) = (Vec::new(), Vec::new());
    for plaintext in input.plaintexts {
        let Some((&last_byte, content)) = plaintext.split_last() else { continue };
        let mut record = vec![0; RECORD_OVERHEAD_BYTES + plaintext.len()];
        records.seal_content(last_byte.into(), content, &mut record).unwrap();
        ciphertext.extend(record);
        let mut fields = plaintext.iter().rev().skip_while(|&&byte| byte == 0);
        if fields.next() == Some(&APPLICATION_DATA) {
            expected.extend_from_slice(&plaintext[..fields.count()]);
        } else {
            is_valid = false;
        }
    }
    receive_bytes(&mut receiver, &apply_edits(&input.ciphertext_edits, ciphertext), read_bytes);
    assert!(expected.starts_with(&receiver.plaintext), "the receiver got data that was not sent");
    if is_valid && input.ciphertext_edits.is_empty() {
        assert_eq!(receiver.plaintext, expected);
    }
}

/// Continues after an error, when the session must release nothing more.
fn receive_bytes(receiver: &mut BufferedSession, input: &[u8], read_bytes: usize) {
    for bytes in input.chunks(read_bytes) {
        let _ = receiver.handle_read(bytes);
    }
}
