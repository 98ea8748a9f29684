//! AES-128-GCM for one link. The key is a constant: this measures the cost, and hides nothing.

use anyhow::{Result, anyhow};

pub const TAG_BYTES: usize = 16;

/// Like seqmail, it uses the library that has vector AES instructions for this processor.
pub enum Cipher {
    AwsLc(aws_lc_rs::aead::LessSafeKey),
    Ring(Box<ring::aead::LessSafeKey>),
}

/// The two libraries have the same interface and no common trait.
macro_rules! call_library {
    ($cipher:expr, |$aead:ident, $key:ident| $body:expr) => {
        match $cipher {
            Cipher::AwsLc($key) => {
                use aws_lc_rs::aead as $aead;
                $body
            }
            Cipher::Ring($key) => {
                use ring::aead as $aead;
                $body
            }
        }
    };
}

impl Cipher {
    pub fn new() -> Self {
        const KEY: [u8; 16] = *b"seqmail-baseline";
        const EXPECTATION: &str = "KEY has 128 bits";
        if is_ring_faster() {
            let key = ring::aead::UnboundKey::new(&ring::aead::AES_128_GCM, &KEY);
            return Self::Ring(ring::aead::LessSafeKey::new(key.expect(EXPECTATION)).into());
        }
        let key = aws_lc_rs::aead::UnboundKey::new(&aws_lc_rs::aead::AES_128_GCM, &KEY);
        Self::AwsLc(aws_lc_rs::aead::LessSafeKey::new(key.expect(EXPECTATION)))
    }

    /// Encrypts `body` in place, apart from its last `TAG_BYTES`, which get the tag.
    pub fn seal_body(&self, nonce: [u8; 12], header: &[u8], body: &mut [u8]) {
        let (text, tag) = body.split_at_mut(body.len() - TAG_BYTES);
        call_library!(self, |aead, key| {
            let (nonce, header) =
                (aead::Nonce::assume_unique_for_key(nonce), aead::Aad::from(header));
            let result = key.seal_in_place_separate_tag(nonce, header, text);
            tag.copy_from_slice(result.expect("a frame is within the cipher's limit").as_ref());
        })
    }

    /// Reverses `seal_body`.
    pub fn open_body(&self, nonce: [u8; 12], header: &[u8], body: &mut [u8]) -> Result<()> {
        let result = call_library!(self, |aead, key| {
            let nonce = aead::Nonce::assume_unique_for_key(nonce);
            key.open_in_place(nonce, aead::Aad::from(header), body).ok().map(drop)
        });
        result.ok_or_else(|| anyhow!("a frame has a wrong authentication tag"))
    }
}

fn is_ring_faster() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f");
    #[cfg(not(target_arch = "x86_64"))]
    false
}
