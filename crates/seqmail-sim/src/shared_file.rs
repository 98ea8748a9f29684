//! The checkpoint file on storage that all hosts see.

use std::io::{self, Cursor, Read, Seek, SeekFrom, Write};
use std::sync::{Arc, Mutex};

/// A clone is another handle of the same file, with its own position.
#[derive(Clone, Default)]
pub(crate) struct FileHandle {
    content: Arc<Mutex<Vec<u8>>>,
    position: u64,
}

impl FileHandle {
    pub fn get_content(&self) -> Vec<u8> {
        self.content.lock().unwrap().clone()
    }

    fn use_cursor<T>(&mut self, operation: impl FnOnce(&mut Cursor<&mut Vec<u8>>) -> T) -> T {
        let mut content = self.content.lock().unwrap();
        let mut cursor = Cursor::new(&mut *content);
        cursor.set_position(self.position);
        let result = operation(&mut cursor);
        self.position = cursor.position();
        result
    }
}

impl Read for FileHandle {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.use_cursor(|cursor| cursor.read(buffer))
    }
}

impl Write for FileHandle {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.use_cursor(|cursor| cursor.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for FileHandle {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.use_cursor(|cursor| cursor.seek(position))
    }
}
