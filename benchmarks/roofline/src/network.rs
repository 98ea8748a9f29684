//! The costs of a frame, both ends together: loopback TCP, and the cipher of TLS.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::time::Duration;

use anyhow::Result;

use crate::cpu_time::{LinearCost, measure_handoff, measure_operation};

/// The cost of a frame includes the receiver's wake-up.
pub fn measure_tcp() -> Result<LinearCost> {
    let small = (SMALL_FRAME_BYTES, measure_frames(SMALL_FRAME_BYTES)?);
    Ok(LinearCost::fit_points(small, (LARGE_FRAME_BYTES, measure_frames(LARGE_FRAME_BYTES)?)))
}

/// Per byte, to encrypt and decrypt TLS records in the cache with the faster of two libraries.
pub fn measure_cipher() -> f64 {
    macro_rules! measure_library {
        ($library:ident) => {{
            use $library::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
            let key = UnboundKey::new(&AES_128_GCM, &[7; 16]).expect("the key has 16 bytes");
            let (key, mut record) = (LessSafeKey::new(key), vec![1; RECORD_BYTES]);
            let get_nonce = || Nonce::assume_unique_for_key([0; 12]);
            measure_operation(|| {
                key.seal_in_place_append_tag(get_nonce(), Aad::empty(), &mut record)
                    .and_then(|()| key.open_in_place(get_nonce(), Aad::empty(), &mut record))
                    .expect("a sealed record opens");
                record.truncate(RECORD_BYTES);
            })
        }};
    }
    measure_library!(aws_lc_rs).min(measure_library!(ring)) / RECORD_BYTES as f64
}

const SMALL_FRAME_BYTES: usize = 64;
const LARGE_FRAME_BYTES: usize = 512 << 10;
const RECORD_BYTES: usize = 16 << 10;
const FRAME_COUNT: usize = 1000;
const SOCKET_TIMEOUT: Duration = Duration::from_secs(10);

fn measure_frames(frame_bytes: usize) -> Result<f64> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut sender = TcpStream::connect(listener.local_addr()?)?;
    let mut receiver = listener.accept()?.0;
    for socket in [&sender, &receiver] {
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        socket.set_write_timeout(Some(SOCKET_TIMEOUT))?;
    }
    let (frame, mut buffer) = (vec![1; frame_bytes], vec![0; frame_bytes]);
    Ok(measure_handoff(
        FRAME_COUNT,
        |_| sender.write_all(&frame).expect("cannot write a frame"),
        || receiver.read_exact(&mut buffer).expect("cannot read a frame"),
    ))
}
