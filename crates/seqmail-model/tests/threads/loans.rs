//! The loan of a shard to a worker thread.

use crate::explore_schedules;
use crate::lendable::{Lendable, Loan};
use crate::sync::thread::{self, JoinHandle};

/// Appends `item` up to three times. Returns how often it has.
fn spawn_borrower(loan: Loan<Vec<char>>, item: char) -> JoinHandle<(usize, Loan<Vec<char>>)> {
    thread::spawn(move || ((0..3).map_while(|_| loan.access(|list| list.push(item))).count(), loan))
}

#[test]
fn recall_keeps_each_successful_access_and_allows_no_later_one() {
    explore_schedules(|| {
        let mut list = Lendable::new(Vec::new());
        let borrower = spawn_borrower(list.lend(), 'b');
        list.update(|list| list.push('1'));
        let recalled = list.recall().clone();
        list.update(|list| list.push('2'));
        let (count, _) = borrower.join().unwrap();
        assert_eq!(recalled, vec!['b'; count]);
        assert_eq!(*list.recall_mut(), [recalled, vec!['1', '2']].concat());
    });
}

#[test]
fn recalled_borrower_neither_changes_nor_ends_the_next_loan() {
    explore_schedules(|| {
        let mut list = Lendable::new(Vec::new());
        let first = spawn_borrower(list.lend(), 'a');
        list.update(|list| list.push('1'));
        let second = spawn_borrower(list.lend(), 'b');
        let (first_count, first_loan) = first.join().unwrap();
        list.end_loan(&first_loan);
        assert!(list.is_lent());
        list.end_loan(&second.join().unwrap().1);
        assert_eq!(list.peek(), Some(&[vec!['a'; first_count], vec!['1'], vec!['b'; 3]].concat()));
    });
}

#[test]
fn failed_recall_leaves_the_loan_and_its_updates() {
    explore_schedules(|| {
        let mut list = Lendable::new(Vec::new());
        let borrower = spawn_borrower(list.lend(), 'b');
        list.update(|list| list.push('1'));
        let is_recalled = list.try_recall();
        assert_eq!(list.is_lent(), !is_recalled);
        let (count, _) = borrower.join().unwrap();
        assert!(is_recalled || count == 3);
        assert_eq!(*list.recall_mut(), [vec!['b'; count], vec!['1']].concat());
    });
}
