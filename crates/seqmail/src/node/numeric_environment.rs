//! What selects the machine code of a numeric function, and so its rounding. Samples alone do not
//! show a difference, because their arithmetic may be exact.

use std::collections::{BTreeMap, BTreeSet};
use std::{env, fs};

use serde::{Deserialize, Serialize};

/// The entries of `/proc/cpuinfo` that libraries dispatch on, for x86 and Arm.
const CPU_KEYS: [&str; 4] = ["vendor_id", "flags", "CPU implementer", "Features"];
/// Prefixes of the features for vectors and floats. Others vary with the kernel and the microcode.
const CPU_FEATURES: [&str; 11] =
    ["sse", "ssse", "avx", "fma", "f16c", "amx", "asimd", "sve", "sme", "bf16", "fphp"];
/// Prefixes of the variables that override a library's choice of kernels.
const VARIABLES: [&str; 11] = [
    "OPENBLAS_CORETYPE",
    "BLIS_ARCH",
    "MKL_CBWR",
    "MKL_ENABLE_INSTRUCTIONS",
    "NPY_DISABLE_CPU",
    "NPY_ENABLE_CPU",
    "ATEN_CPU",
    "ONEDNN_MAX_CPU",
    "DNNL_MAX_CPU",
    "NUMBA_CPU",
    "GLIBC_TUNABLES",
];
/// Parts of the file names of math libraries.
const LIBRARIES: [&str; 6] = ["libm.", "libm-", "libmvec", "blas", "libblis", "libmkl_rt"];

/// Descriptions by name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NumericEnvironment(BTreeMap<String, String>);

impl NumericEnvironment {
    pub fn read(library_versions: &BTreeMap<String, String>) -> Self {
        let read_file = |path| fs::read_to_string(path).unwrap_or_default();
        let variables = env::vars_os()
            .map(|(name, value)| format!("{}={}", name.display(), value.display()))
            .filter(|variable| VARIABLES.iter().any(|prefix| variable.starts_with(prefix)));
        let parts = [
            ("the CPU", join_sorted(list_cpu_features(&read_file("/proc/cpuinfo")))),
            ("the variables", join_sorted(variables)),
            ("the math libraries", join_sorted(list_libraries(&read_file("/proc/self/maps")))),
        ];
        let parts = parts.into_iter().map(|(name, text)| (name.to_owned(), text));
        Self(library_versions.clone().into_iter().chain(parts).collect())
    }

    /// A library that only one of the processes has loaded is no difference.
    pub fn find_difference(&self, other: &Self) -> Option<String> {
        self.0.iter().find_map(|(name, text)| {
            let other_text = other.0.get(name).filter(|other_text| *other_text != text)?;
            Some(format!("{name}: {text:?} instead of {other_text:?}"))
        })
    }
}

fn list_cpu_features(cpuinfo: &str) -> impl Iterator<Item = String> {
    let lines = cpuinfo.lines().take_while(|line| !line.is_empty());
    let entries = lines.filter_map(|line| line.split_once(':'));
    entries.filter(|(key, _)| CPU_KEYS.contains(&key.trim())).flat_map(|(_, value)| {
        let is_list = value.trim().contains(' ');
        let is_relevant = move |word: &&str| {
            !is_list || CPU_FEATURES.iter().any(|prefix| word.starts_with(prefix))
        };
        value.split_whitespace().filter(is_relevant).map(str::to_owned)
    })
}

/// The size of a library's code stands for its version, which its name may lack.
fn list_libraries(maps: &str) -> impl Iterator<Item = String> {
    maps.lines().filter(|line| line.contains(" r-xp ")).filter_map(|line| {
        let name = line.rsplit_once('/')?.1.trim_end_matches(" (deleted)");
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        let size = u64::from_str_radix(end, 16).ok()? - u64::from_str_radix(start, 16).ok()?;
        LIBRARIES.iter().any(|part| name.contains(part)).then(|| format!("{name}:{size}"))
    })
}

fn join_sorted(words: impl Iterator<Item = String>) -> String {
    Vec::from_iter(BTreeSet::from_iter(words)).join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_vendor_and_the_vector_features_describe_a_cpu() {
        let cpuinfo = "processor\t: 0\nvendor_id\t: GenuineIntel\ncpu MHz\t\t: 2400.1\n\
                       flags\t\t: fpu sse2 md_clear fma avx512f\n\nprocessor\t: 1\nflags\t: sse avx\n";
        assert_eq!(join_sorted(list_cpu_features(cpuinfo)), "GenuineIntel avx512f fma sse2");
    }

    #[test]
    fn a_math_library_is_described_by_its_name_and_the_size_of_its_code() {
        let maps = "1000-3000 r-xp 0 08:01 7 /usr/lib/libm.so.6 (deleted)\n\
                    3000-4000 r--p 0 08:01 7 /usr/lib/libm.so.6\n\
                    5000-6000 r-xp 0 08:01 8 /opt/blas/libssl.so.3\n";
        assert_eq!(join_sorted(list_libraries(maps)), "libm.so.6:8192");
    }
}
