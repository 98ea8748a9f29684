//! The dashboard's access token. Loopback alone is open to every user of a shared login host.

use std::env::{self, VarError};
use std::fmt::{self, Display, Formatter};

use anyhow::{Context, Result, ensure};
use subtle::ConstantTimeEq;

/// The first segment of every path that the server answers.
#[derive(Clone)]
pub(super) struct Token(String);

impl Token {
    /// Returns the token of the environment variable, or else a random one. It is not a flag,
    /// because other users can read a command line.
    pub fn load_or_generate() -> Result<Self> {
        match env::var(VARIABLE) {
            Err(VarError::NotPresent) => {
                let mut bytes = [0; 16];
                getrandom::fill(&mut bytes).context("cannot generate an access token")?;
                Ok(Self(format!("{:032x}", u128::from_le_bytes(bytes))))
            }
            text => Self::parse(&text.with_context(|| format!("invalid {VARIABLE}"))?),
        }
    }

    pub fn parse(text: &str) -> Result<Self> {
        let text = text.trim();
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        ensure!(
            text.len() >= MIN_LENGTH && text.bytes().all(is_allowed),
            "{VARIABLE} must have at least {MIN_LENGTH} characters, each a letter, a digit, - or _"
        );
        Ok(Self(text.to_owned()))
    }

    pub fn matches(&self, text: &str) -> bool {
        self.0.as_bytes().ct_eq(text.as_bytes()).into()
    }
}

impl Display for Token {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

const VARIABLE: &str = "SEQMAIL_DASHBOARD_TOKEN";
const MIN_LENGTH: usize = 16;
