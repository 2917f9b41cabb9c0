//! Files of certificates, as people save and join them.

use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::{
    collections::HashSet,
    error::Error,
    fs::File,
    io::{self, Read},
    path::Path,
};
use webpki::EndEntityCert;

/// The length of a full line of an entry.
const PEM_LINE: usize = 64;

const END: &str = "-----END CERTIFICATE-----";

/// What an entry's dashes turn into when UTF-8 is appended to a file in UTF-16.
const DASHES_AS_UTF_16: char = '\u{2d2d}';

/// Room for over 10,000 withdrawn certificates.
const MAX_FILE_BYTES: usize = 16 << 20;

type Parsed<T> = Result<T, Box<dyn Error>>;

/// Gives `parse` a file's text. It may be several files in a row, each with a byte order mark and no last newline.
pub fn read<T>(path: &Path, parse: impl FnOnce(&str) -> Parsed<T>) -> io::Result<T> {
    let parsed = || {
        let mut bytes = Vec::new();
        if File::open(path)?.take(MAX_FILE_BYTES as u64).read_to_end(&mut bytes)? == MAX_FILE_BYTES {
            return Err(format!("it must be smaller than {} MiB", MAX_FILE_BYTES >> 20).into());
        }
        let text = stepwise_files::decode(&bytes[..], usize::MAX)?;
        parse(&text.replace('\u{feff}', "").replace(END, &format!("{END}\n")))
    };
    parsed().map_err(|error| io::Error::other(format!("{}: {error}", path.display())))
}

pub fn certificates(text: &str) -> Parsed<Vec<CertificateDer<'static>>> {
    Ok(CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?)
}

pub fn public_key(certificate: &CertificateDer<'_>) -> Result<Vec<u8>, webpki::Error> {
    Ok(EndEntityCert::try_from(certificate)?.subject_public_key_info().to_vec())
}

/// The keys in a list of withdrawn certificates.
pub fn withdrawn_keys(text: &str) -> Parsed<HashSet<Vec<u8>>> {
    // A PEM reader skips what it does not know, and so would pass over a key, a CRL or a damaged entry.
    let listed = certificates(text)?;
    let is_blank = text.lines().map(str::trim).all(|line| line.is_empty() || line.starts_with('#'));
    if whole_entries(text) != Some(listed.len()) || listed.is_empty() != is_blank {
        return Err("it may hold only certificates in PEM form, all in one encoding".into());
    }
    Ok(listed.iter().map(public_key).collect::<Result<_, _>>()?)
}

/// How many certificates a text holds, unless something between them may be the remains of one. The descriptions that
/// OpenSSL writes there are not.
fn whole_entries(text: &str) -> Option<usize> {
    let (mut count, mut is_inside) = (0, false);
    for line in text.lines().map(str::trim) {
        let is_encoded = line.chars().all(|it| it.is_ascii_alphanumeric() || "+/=".contains(it));
        match (is_inside, line) {
            (false, "-----BEGIN CERTIFICATE-----") => is_inside = true,
            (true, END) => (count, is_inside) = (count + 1, false),
            (true, _) if is_encoded => {}
            (false, _)
                if line.starts_with('#')
                    && !line.contains("CERTIFICATE-")
                    && !line.contains(['\0', DASHES_AS_UTF_16]) => {}
            (false, _)
                if !(is_encoded && line.len() >= PEM_LINE
                    || line.contains("----")
                    || line.contains(['\0', DASHES_AS_UTF_16])) => {}
            _ => return None,
        }
    }
    (!is_inside).then_some(count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endless_file_is_refused_and_not_cut_short() {
        let error = read("/dev/zero".as_ref(), |_| Ok(())).unwrap_err();
        assert_eq!(error.to_string(), "/dev/zero: it must be smaller than 16 MiB");
    }

    #[test]
    fn joined_files_give_every_entry_or_a_refusal() {
        let count = |parts: &[&[u8]]| {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, parts.concat()).unwrap();
            read(file.path(), |text| Ok((certificates(text)?.len(), whole_entries(text)))).ok()
        };
        let entry = format!("-----BEGIN CERTIFICATE-----\nAAAA\n{END}\n");
        let marked = format!("\u{feff}{entry}");
        let wide = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
        let texts = [&entry, &marked, entry.trim(), &entry.replace('\n', "\r"), &entry.replace('\n', "\r\n")];
        for (one, other) in texts.iter().flat_map(|one| texts.map(|other| (one, other))) {
            assert_eq!(count(&[one.as_bytes(), other.as_bytes()]), Some((2, Some(2))), "{one:?} {other:?}");
        }
        assert_eq!(count(&[&wide, &wide]), Some((2, Some(2))));
        for text in texts.map(str::as_bytes) {
            for mixed in [[&wide, text], [text, &wide]] {
                assert_eq!(count(&mixed).and_then(|(_, whole)| whole), None);
            }
        }
    }
}
