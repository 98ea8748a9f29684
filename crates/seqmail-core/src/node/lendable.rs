//! A value that another thread can borrow, and that its owner can take back at any time.

use std::cell::OnceCell;

use super::sync::{Arc, Mutex};

type Update<T> = Box<dyn FnOnce(&mut T) + Send>;

pub struct Lendable<T> {
    /// Empty during a loan.
    value: OnceCell<Box<T>>,
    /// Stays after a recall through a shared reference, until the next exclusive access.
    loan: Option<(Loan<T>, Vec<Update<T>>)>,
}

/// Empty once the owner has recalled the value.
pub struct Loan<T>(Arc<Mutex<Option<Box<T>>>>);

impl<T> Loan<T> {
    /// Returns `None` after a recall. A recall waits for `access`, which must therefore be short.
    #[inline]
    pub fn access<R>(&self, access: impl FnOnce(&mut T) -> R) -> Option<R> {
        self.0.lock().ok()?.as_deref_mut().map(access)
    }
}

impl<T> Lendable<T> {
    pub fn new(value: T) -> Self {
        Self { value: Box::new(value).into(), loan: None }
    }

    /// Returns `None` during a loan.
    #[inline]
    pub fn peek(&self) -> Option<&T> {
        self.value.get().map(|value| &**value)
    }

    #[inline]
    pub fn is_lent(&self) -> bool {
        self.peek().is_none()
    }

    /// The value may lack the updates that were deferred during its loan.
    #[inline]
    pub fn recall(&self) -> &T {
        self.value.get_or_init(|| {
            let (Loan(slot), _) = self.loan.as_ref().expect("an absent value is lent");
            let value = slot.lock().expect("a borrower has panicked").take();
            value.expect("only the owner empties the slot")
        })
    }

    /// Recalls the value, unless that would wait for its borrower.
    pub fn try_recall(&mut self) -> bool {
        if let Some((Loan(slot), _)) = self.loan.as_ref().filter(|_| self.is_lent()) {
            let Some(value) = slot.try_lock().ok().and_then(|mut slot| slot.take()) else {
                return false;
            };
            self.value = value.into();
        }
        self.recall_mut();
        true
    }

    #[inline]
    pub fn recall_mut(&mut self) -> &mut T {
        if self.loan.is_some() {
            self.apply_updates();
        }
        self.value.get_mut().expect("the value is not lent")
    }

    /// Applies `update` now, or at the end of the loan.
    #[inline]
    pub fn update(&mut self, update: impl FnOnce(&mut T) + Send + 'static) {
        match self.loan.as_mut().filter(|_| self.value.get().is_none()) {
            Some((_, updates)) => updates.push(Box::new(update)),
            None => update(self.recall_mut()),
        }
    }

    /// Ends any earlier loan.
    pub fn lend(&mut self) -> Loan<T> {
        self.recall_mut();
        let slot = Arc::new(Mutex::new(self.value.take()));
        self.loan = Some((Loan(slot.clone()), Vec::new()));
        Loan(slot)
    }

    /// Does nothing if `loan` has ended.
    pub fn end_loan(&mut self, loan: &Loan<T>) {
        if self.loan.as_ref().is_some_and(|(current, _)| Arc::ptr_eq(&current.0, &loan.0)) {
            self.apply_updates();
        }
    }

    #[inline(never)]
    fn apply_updates(&mut self) {
        self.recall();
        let value = self.value.get_mut().expect("the value is recalled");
        for update in self.loan.take().into_iter().flat_map(|(_, updates)| updates) {
            update(value);
        }
    }
}
